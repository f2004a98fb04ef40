// Puppet lends the Go client to testing/audit. It reads one request from each
// line of its input, and writes the reply as a line of its output.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"testing/iotest"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

type request struct {
	Op, Bucket, Name, Source, Key string
	Absent                        bool
	Version                       uint64
	Body                          []byte
	Attributes                    map[string]string
}

type reply struct {
	Status     string            `json:"status"`
	Reason     string            `json:"reason"`
	Version    uint64            `json:"version"`
	Size       int64             `json:"size"`
	Checksum   uint64            `json:"checksum"`
	Body       []byte            `json:"body"`
	Attributes map[string]string `json:"attributes"`
}

// shrinking is like a file that loses its last byte once it has been measured.
type shrinking struct{ io.ReadSeeker }

func (s shrinking) Seek(offset int64, whence int) (int64, error) {
	at, err := s.ReadSeeker.Seek(offset, whence)
	if whence == io.SeekEnd {
		at++
	}
	return at, err
}

func main() {
	client, err := keelhaul.Open("")
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	for in, out := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout); in.More(); {
		var r request
		if err := in.Decode(&r); err != nil {
			log.Fatal(err)
		}
		body, info, err := r.send(context.Background(), client)
		answer := reply{Status: status(err), Version: info.Version, Size: info.Size, Checksum: info.Checksum, Body: body, Attributes: info.Attributes}
		if err != nil {
			answer.Reason = err.Error()
		}
		if err := out.Encode(answer); err != nil {
			log.Fatal(err)
		}
	}
}

func (r request) send(ctx context.Context, client *keelhaul.Client) (body []byte, info keelhaul.ObjectInfo, err error) {
	key, condition := keelhaul.Key{ID: r.Key}, keelhaul.Condition{}
	if r.Absent {
		condition = keelhaul.IfAbsent()
	} else if r.Version != 0 {
		condition = keelhaul.IfVersion(r.Version)
	}
	put := &keelhaul.PutOptions{Metadata: keelhaul.Metadata{Attributes: r.Attributes}, If: condition, Key: key}
	switch r.Op {
	case "put":
		info, err = client.PutBytes(ctx, r.Bucket, r.Name, r.Body, put)
	case "stream": // It can neither be measured nor read twice.
		info, err = client.Put(ctx, r.Bucket, r.Name, io.MultiReader(bytes.NewReader(r.Body)), put)
	case "broken":
		source := io.MultiReader(bytes.NewReader(r.Body), iotest.ErrReader(errors.New("the source broke")))
		info, err = client.Put(ctx, r.Bucket, r.Name, source, put)
	case "shrinking":
		info, err = client.Put(ctx, r.Bucket, r.Name, shrinking{bytes.NewReader(r.Body)}, put)
	case "copy":
		info, err = client.Copy(ctx, r.Bucket, r.Name, r.Bucket, r.Source, &keelhaul.CopyOptions{If: condition, Key: key})
	case "delete":
		var deleted keelhaul.Deleted
		deleted, err = client.Delete(ctx, r.Bucket, r.Name, &keelhaul.DeleteOptions{If: condition, Key: key})
		info.Version = deleted.Version
	default:
		return client.GetBytes(ctx, r.Bucket, r.Name, nil)
	}
	return nil, info, err
}

func status(err error) string {
	switch {
	case err == nil:
		return "ok"
	case errors.Is(err, keelhaul.ErrOutcomeUnknown):
		return "unknown"
	case errors.Is(err, keelhaul.ErrNotFound):
		return "not_found"
	case errors.Is(err, keelhaul.ErrConditionFailed):
		return "condition_failed"
	case errors.Is(err, keelhaul.ErrKeyReused), errors.Is(err, keelhaul.ErrBucketNotFound):
		return "wrong"
	}
	return "failed"
}
