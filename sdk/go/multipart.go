package keelhaul

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/sdk/go/internal/checksum"
	"github.com/keelhaul/keelhaul/sdk/go/internal/pb"
)

const (
	// MaxParts is the highest number that a part may have. The lowest is 1.
	MaxParts     = 10_000
	partsPerPage = 128
)

// Multipart is an object that is being uploaded in parts. Any client that may write the object can
// send them, in any order and at the same time. Readers see nothing until Complete.
//
// To send one large file quickly, use PutParallel instead.
type Multipart struct {
	client       *Client
	bucket, name string
	id           []byte
}

// MultipartOptions may be nil.
type MultipartOptions struct {
	Metadata
	Key Key
}

// CreateMultipart begins an upload. If it is neither completed nor aborted, it expires some days
// after its last part.
func (c *Client) CreateMultipart(ctx context.Context, bucket, name string, options *MultipartOptions) (*Multipart, error) {
	options = orDefault(options)
	create := &pb.CreateMultipart{Bucket: bucket, Name: name, Key: options.Key.wire(), Metadata: options.wire()}
	return c.createMultipart(ctx, create)
}

func (c *Client) createMultipart(ctx context.Context, create *pb.CreateMultipart) (*Multipart, error) {
	request := &pb.Request{Operation: &pb.Request_CreateMultipart{CreateMultipart: create}}
	var created pb.MultipartCreated
	if err := c.begin(ctx, "create multipart", create.Bucket, create.Name, request).writing(create.Key).call(&created); err != nil {
		return nil, err
	}
	return &Multipart{c, create.Bucket, create.Name, created.Id}, nil
}

// Multipart takes up an upload by its ID. If there is none, its methods fail with ErrUploadNotFound.
func (c *Client) Multipart(bucket, name, id string) *Multipart {
	wire, err := hex.DecodeString(id)
	if err != nil {
		wire = nil
	}
	return &Multipart{c, bucket, name, wire}
}

// ID names the upload to another process.
func (m *Multipart) ID() string { return hex.EncodeToString(m.id) }

// Part describes the bytes that are saved under a number.
type Part struct {
	Number int
	Size   int64
	// Checksum is the CRC-64/NVME of the part's bytes.
	Checksum uint64
}

// PartOptions may be nil. Its fields are as in PutOptions, and no two parts may share a Key.
type PartOptions struct {
	Key  Key
	Size *int64
}

// PutPart stores body as Put would, in place of any earlier part of that number. It may have any size.
func (m *Multipart) PutPart(ctx context.Context, number int, body io.Reader, options *PartOptions) (Part, error) {
	const verb = "put part"
	if err := m.checkNumber(verb, number, 1); err != nil {
		return Part{}, err
	}
	options = orDefault(options)
	u := m.client.newUpload(ctx, m.bucket, m.name, &PutOptions{Key: options.Key, Size: options.Size})
	u.verb, u.put.Part = verb, &pb.PartId{Multipart: m.id, Number: uint32(number)}
	info, err := u.from(body)
	if err != nil {
		return Part{}, err
	}
	return Part{number, info.Size, info.Checksum}, nil
}

// Parts yields the parts that are saved, in order of number. An error ends it.
func (m *Multipart) Parts(ctx context.Context) iter.Seq2[Part, error] {
	return func(yield func(Part, error) bool) {
		list := &pb.ListParts{Bucket: m.bucket, Name: m.name, Id: m.id, Limit: partsPerPage}
		for page := (&pb.PartPage{More: true}); page.More; {
			request := &pb.Request{Operation: &pb.Request_ListParts{ListParts: list}}
			err := m.client.begin(ctx, "list parts", m.bucket, m.name, request).fetch(func(body []byte) error {
				if err := decode(body, page); err != nil || !page.More || len(page.Parts) > 0 {
					return err
				}
				return errEndlessPage // O-63
			})
			if err != nil {
				yield(Part{}, err)
				return
			}
			for _, part := range page.Parts {
				if !yield(Part{int(part.Number), int64(part.Size), part.Checksum}, nil) {
					return
				}
				list.After = part.Number
			}
		}
	}
}

// CompleteOptions may be nil.
type CompleteOptions struct {
	// If is tested at the commit. If it is false, the upload stays open.
	If  Condition
	Key Key
	// Metadata, unless it is nil, takes the place of the upload's.
	Metadata *Metadata

	// allParts fails the completion if the upload has any other part.
	allParts bool
}

// Complete makes the object of these parts, whose numbers must rise, and ends the upload. It fails
// with ErrPartMismatch if one is missing, or has been replaced by other bytes.
func (m *Multipart) Complete(ctx context.Context, parts []Part, options *CompleteOptions) (ObjectInfo, error) {
	options = orDefault(options)
	return m.complete(ctx, parts, options, options.Key.ID != "")
}

func (m *Multipart) complete(ctx context.Context, parts []Part, options *CompleteOptions, keyIsOld bool) (ObjectInfo, error) {
	const verb = "complete multipart"
	complete := &pb.CompleteMultipart{Bucket: m.bucket, Name: m.name, Id: m.id, Key: options.Key.wire(), Condition: options.If.wire}
	complete.AllParts = options.allParts
	if options.Metadata != nil {
		complete.Metadata = options.Metadata.wire()
	}
	whole, previous := sumOf(parts), 0
	for _, part := range parts {
		if err := m.checkNumber(verb, part.Number, previous+1); err != nil {
			return ObjectInfo{}, err
		}
		previous = part.Number
		complete.Parts = append(complete.Parts, make([]byte, part.Number/8+1-len(complete.Parts))...)
		complete.Parts[part.Number/8] |= 1 << (part.Number % 8)
	}
	complete.Whole = &pb.Progress{Size: whole.Size, Checksum: whole.Sum}
	return m.send(ctx, verb, complete, keyIsOld)
}

func (m *Multipart) send(ctx context.Context, verb string, complete *pb.CompleteMultipart, keyIsOld bool) (ObjectInfo, error) {
	request := &pb.Request{Operation: &pb.Request_CompleteMultipart{CompleteMultipart: complete}}
	var written pb.Written
	completion := m.client.begin(ctx, verb, m.bucket, m.name, request).writing(complete.Key)
	completion.doubt.keyIsOld = keyIsOld
	if err := completion.call(&written); err != nil {
		return ObjectInfo{}, err
	}
	return infoOfWrite(&written), nil
}

// FinishOptions may be nil.
type FinishOptions struct {
	// If is tested at the commit. If it is false, the upload stays open.
	If Condition
}

// Finish completes an upload whose parts others have sent. It fails with ErrPartMismatch unless
// exactly those from 1 to count are saved. Any process may repeat it, and gets the first result.
func (m *Multipart) Finish(ctx context.Context, count int, options *FinishOptions) (ObjectInfo, error) {
	const verb = "finish multipart"
	if err := m.checkNumber(verb, count, 1); err != nil {
		return ObjectInfo{}, err
	}
	condition := orDefault(options).If
	test, _ := proto.Marshal(condition.wire) // it has no text, so this cannot fail
	key := Key{ID: fmt.Sprintf("finish %s %d %s", m.ID(), count, test)}
	mismatch := func(number int, fault string) error {
		return &Error{Op: verb, Bucket: m.bucket, Name: m.name, Err: fmt.Errorf("%w: part %d is %s", ErrPartMismatch, number, fault)}
	}
	var parts []Part
	for part, err := range m.Parts(ctx) {
		if errors.Is(err, ErrUploadNotFound) {
			// With no Whole, this only asks for the key's result (O-66).
			ask := &pb.CompleteMultipart{Bucket: m.bucket, Name: m.name, Id: m.id, Key: key.wire(), Condition: condition.wire}
			return m.send(ctx, verb, ask, true)
		}
		if listing, ok := err.(*Error); ok {
			// Its key may have been sent before, so only the catalog's word settles it (O-14).
			isSettled := errors.Is(err, ErrBucketNotFound) || errors.Is(err, ErrInvalid)
			return ObjectInfo{}, &Error{Op: verb, Bucket: m.bucket, Name: m.name, Unknown: !isSettled, Key: key, Err: listing.Err}
		}
		if len(parts) == count {
			return ObjectInfo{}, mismatch(part.Number, "saved too")
		}
		if part.Number != len(parts)+1 {
			break
		}
		parts = append(parts, part)
	}
	if len(parts) < count {
		return ObjectInfo{}, mismatch(len(parts)+1, "not saved yet")
	}
	return m.Complete(ctx, parts, &CompleteOptions{If: condition, Key: key, allParts: true})
}

// AbortOptions may be nil.
type AbortOptions struct {
	Key Key
}

// Abort ends the upload and frees its parts. It fails with ErrUploadNotFound if it has ended already.
func (m *Multipart) Abort(ctx context.Context, options *AbortOptions) error {
	abort := &pb.AbortMultipart{Bucket: m.bucket, Name: m.name, Id: m.id, Key: orDefault(options).Key.wire()}
	request := &pb.Request{Operation: &pb.Request_AbortMultipart{AbortMultipart: abort}}
	return m.client.begin(ctx, "abort multipart", m.bucket, m.name, request).writing(abort.Key).call(nil)
}

func (m *Multipart) checkNumber(verb string, number, least int) error {
	if least <= number && number <= MaxParts {
		return nil
	}
	err := fmt.Errorf("%w: part number %d is not from %d to %d", ErrInvalid, number, least, MaxParts)
	return &Error{Op: verb, Bucket: m.bucket, Name: m.name, Err: err}
}

// MultipartInfo describes an upload that has not ended.
type MultipartInfo struct {
	Name, ID string
	Created  time.Time
}

// Multiparts yields, in order of name, the open uploads whose names begin with prefix. An error ends it.
func (c *Client) Multiparts(ctx context.Context, bucket, prefix string) iter.Seq2[MultipartInfo, error] {
	return func(yield func(MultipartInfo, error) bool) {
		for page := (&pb.MultipartPage{Next: &pb.MultipartInfo{}}); page.Next != nil; {
			list := &pb.ListMultiparts{Bucket: bucket, Prefix: prefix, AfterName: page.Next.Name, AfterId: page.Next.Id}
			request := &pb.Request{Operation: &pb.Request_ListMultiparts{ListMultiparts: list}}
			err := c.begin(ctx, "list multiparts", bucket, prefix, request).fetch(func(body []byte) error { return decode(body, page) })
			if err != nil {
				yield(MultipartInfo{}, err)
				return
			}
			for _, upload := range page.Uploads {
				if !yield(MultipartInfo{upload.Name, hex.EncodeToString(upload.Id), time.UnixMilli(int64(upload.CreatedMs))}, nil) {
					return
				}
			}
		}
	}
}

// sumOf describes the body that parts make (O-65).
func sumOf(parts []Part) (whole checksum.Prefix) {
	for _, part := range parts {
		whole = whole.Then(checksum.Prefix{Size: uint64(part.Size), Sum: part.Checksum})
	}
	return whole
}
