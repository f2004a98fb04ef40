module github.com/keelhaul/keelhaul/sdk/go

go 1.26.0

require (
	github.com/BurntSushi/toml v1.6.0
	github.com/minio/crc64nvme v1.1.1
	golang.org/x/sync v0.25.0
	golang.org/x/sys v0.51.0
	google.golang.org/protobuf v1.36.12
)

require github.com/klauspost/cpuid/v2 v2.2.9 // indirect
