// Package pb holds the messages of object.proto. Making them anew needs protoc and protoc-gen-go.
package pb

//go:generate protoc -I ../../../../crates/model/proto --go_out=. --go_opt=paths=source_relative,Mobject.proto=github.com/keelhaul/keelhaul/sdk/go/internal/pb object.proto
