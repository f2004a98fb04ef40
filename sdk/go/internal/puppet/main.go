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
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

type request struct {
	Op, Bucket, Name, Source, Key string
	Absent, Live                  bool
	Offset                        int64
	Wait                          time.Duration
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

// paced gives its bytes in pieces, as an encoder does.
type paced struct {
	io.Reader
	piece int
}

func (p paced) Read(into []byte) (int, error) {
	if p.piece <= len(into) {
		time.Sleep(100 * time.Millisecond)
	}
	return p.Reader.Read(into[:min(len(into), p.piece)])
}

func (r request) source() io.Reader {
	if r.Live {
		return paced{bytes.NewReader(r.Body), len(r.Body)/15 + 1}
	}
	return bytes.NewReader(r.Body)
}

func (r request) follow(ctx context.Context, client *keelhaul.Client) ([]byte, keelhaul.ObjectInfo, error) {
	follower, err := client.Follow(ctx, r.Bucket, r.Name, &keelhaul.FollowOptions{Offset: r.Offset, Wait: r.Wait})
	if err != nil {
		return nil, keelhaul.ObjectInfo{}, err
	}
	defer follower.Close()
	body, err := io.ReadAll(follower)
	info, _ := follower.Info()
	return body, info, err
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
	put := &keelhaul.PutOptions{Metadata: keelhaul.Metadata{Attributes: r.Attributes}, If: condition, Key: key, Live: r.Live}
	switch r.Op {
	case "put":
		info, err = client.PutBytes(ctx, r.Bucket, r.Name, r.Body, put)
	case "stream": // It can neither be measured nor read twice.
		info, err = client.Put(ctx, r.Bucket, r.Name, io.MultiReader(r.source()), put)
	case "broken":
		source := io.MultiReader(r.source(), iotest.ErrReader(errors.New("the source broke")))
		info, err = client.Put(ctx, r.Bucket, r.Name, source, put)
	case "shrinking":
		info, err = client.Put(ctx, r.Bucket, r.Name, shrinking{bytes.NewReader(r.Body)}, put)
	case "follow":
		return r.follow(ctx, client)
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
