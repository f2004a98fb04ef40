// Command minio-client works on the bucket that it is given with minio-go, and fails at the first
// surprise. Over plain HTTP that library signs each chunk of a body, which no other client here does.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"mime/multipart"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const partSize = 5 << 20

type session struct {
	*minio.Client
	ctx    context.Context
	bucket string
	body   []byte
}

func main() {
	host := strings.TrimPrefix(os.Getenv("AWS_ENDPOINT_URL"), "http://")
	for _, trailers := range []bool{false, true} {
		options := minio.Options{Creds: credentials.NewEnvAWS(), TrailingHeaders: trailers, MaxRetries: 1}
		client, err := minio.New(host, &options)
		if err != nil {
			log.Fatal(err)
		}
		s := session{client, context.Background(), os.Args[1], make([]byte, 2*partSize+1)}
		rand.Read(s.body)
		for index, step := range []func() error{s.upload, s.seek, s.compose, s.postForm, s.removeAll} {
			if err := step(); err != nil {
				log.Fatalf("step %d, with trailers %v: %v", index, trailers, err)
			}
		}
	}
}

// upload sends one small body, and a large one in parts with its size known and unknown.
func (s session) upload() error {
	for name, size := range map[string]int64{"small": 100_000, "large": int64(len(s.body)), "piped": -1} {
		body := s.body
		if size >= 0 {
			body = body[:size]
		}
		options := minio.PutObjectOptions{PartSize: partSize}
		if _, err := s.PutObject(s.ctx, s.bucket, name, bytes.NewReader(body), size, options); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if err := s.expect(name, 0, body); err != nil {
			return err
		}
	}
	return nil
}

func (s session) seek() error {
	return s.expect("large", partSize-1, s.body[partSize-1:])
}

func (s session) compose() error {
	front := minio.CopySrcOptions{Bucket: s.bucket, Object: "large", MatchRange: true, Start: 1, End: partSize}
	back := minio.CopySrcOptions{Bucket: s.bucket, Object: "small"}
	if _, err := s.ComposeObject(s.ctx, minio.CopyDestOptions{Bucket: s.bucket, Object: "joined"}, front, back); err != nil {
		return err
	}
	return s.expect("joined", 0, append(bytes.Clone(s.body[1:partSize+1]), s.body[:100_000]...))
}

// postForm uploads as a browser does.
func (s session) postForm() error {
	policy := minio.NewPostPolicy()
	err := errors.Join(policy.SetBucket(s.bucket), policy.SetKey("form"), policy.SetExpires(time.Now().UTC().Add(time.Hour)))
	if err != nil {
		return err
	}
	url, fields, err := s.PresignedPostPolicy(s.ctx, policy)
	if err != nil {
		return err
	}
	// Writes to a buffer cannot fail.
	var form bytes.Buffer
	writer := multipart.NewWriter(&form)
	for name, value := range fields {
		writer.WriteField(name, value)
	}
	file, _ := writer.CreateFormFile("file", "form")
	file.Write(s.body[:1<<20])
	writer.Close()
	answer, err := http.Post(url.String(), writer.FormDataContentType(), &form)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if reason, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusNoContent {
		return fmt.Errorf("%s: %s", answer.Status, reason)
	}
	return s.expect("form", 0, s.body[:1<<20])
}

func (s session) removeAll() error {
	objects := s.ListObjects(s.ctx, s.bucket, minio.ListObjectsOptions{Recursive: true, MaxKeys: 2})
	for failure := range s.RemoveObjects(s.ctx, s.bucket, objects, minio.RemoveObjectsOptions{}) {
		return failure.Err
	}
	_, err := s.StatObject(s.ctx, s.bucket, "small", minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code != "NoSuchKey" {
		return fmt.Errorf("after removing everything: %v", err)
	}
	return nil
}

// expect fails unless the object has these bytes from offset on.
func (s session) expect(name string, offset int64, want []byte) error {
	object, err := s.GetObject(s.ctx, s.bucket, name, minio.GetObjectOptions{})
	if err != nil {
		return err
	}
	defer object.Close()
	if _, err := object.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	got, err := io.ReadAll(object)
	if err == nil && !bytes.Equal(got, want) {
		err = fmt.Errorf("%s has other bytes", name)
	}
	return err
}
