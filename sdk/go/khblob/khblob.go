// Package khblob is a Go CDK blob driver for Keelhaul.
//
// Importing it lets blob.OpenBucket open URLs such as kh://media?config=/etc/keelhaul/client.toml.
// Without config, the file is the one that $KEELHAUL_CONFIG names. To share one client among
// buckets, use [OpenBucket].
//
// Keys and metadata are stored as they are, with no escaping. There is no stored MD5, and there are
// no signed URLs. A reader stays on one version, wherever it seeks.
//
// # As
//
//   - Bucket: *keelhaul.Client
//   - Error: *keelhaul.Error, whose Unknown tells whether a write may have taken effect
//   - Attributes, Reader: keelhaul.ObjectInfo
//   - ListObject: keelhaul.Entry
//   - BeforeRead, BeforeWrite, BeforeCopy, BeforeDelete, BeforeList: *keelhaul.GetOptions,
//     *keelhaul.PutOptions, *keelhaul.CopyOptions, *keelhaul.DeleteOptions, *keelhaul.ListOptions
package khblob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/url"
	"runtime"
	"strings"
	"sync"

	"gocloud.dev/blob"
	"gocloud.dev/blob/driver"
	"gocloud.dev/gcerrors"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

// Scheme is the URL scheme that the package registers.
const Scheme = "kh"

// Content headers are kept among an object's attributes, under the names that the S3 front uses.
const (
	cacheControl       = "http:cache-control"
	contentDisposition = "http:content-disposition"
	contentEncoding    = "http:content-encoding"
	contentLanguage    = "http:content-language"
)

func init() { blob.DefaultURLMux().RegisterBucket(Scheme, URLOpener{}) }

// URLOpener opens kh:// URLs. Each bucket gets a client of its own, which closes with it.
type URLOpener struct{}

// OpenBucketURL implements blob.BucketURLOpener.
func (URLOpener) OpenBucketURL(_ context.Context, u *url.URL) (*blob.Bucket, error) {
	for parameter := range u.Query() {
		if parameter != "config" {
			return nil, fmt.Errorf("open bucket %v: unknown parameter %q", u, parameter)
		}
	}
	if u.Path != "" && u.Path != "/" {
		return nil, fmt.Errorf("open bucket %v: a folder is given as ?prefix=FOLDER/", u)
	}
	client, err := keelhaul.Open(u.Query().Get("config"))
	if err != nil {
		return nil, fmt.Errorf("open bucket %v: %w", u, err)
	}
	return blob.NewBucket(&bucket{client: client, name: u.Host, ownsClient: true}), nil
}

// OpenBucket returns the bucket of that name. Closing it leaves the client open.
func OpenBucket(client *keelhaul.Client, name string) *blob.Bucket {
	return blob.NewBucket(&bucket{client: client, name: name})
}

type bucket struct {
	client     *keelhaul.Client
	name       string
	ownsClient bool
	open       sync.Map // by its *driver.ReaderOptions, the *series of each of the CDK's readers
}

func (b *bucket) Attributes(ctx context.Context, key string) (*driver.Attributes, error) {
	info, err := b.client.Stat(ctx, b.name, key, nil)
	if err != nil {
		// Open would drop the error, and take the name for a folder. So it is told to go on and read the
		// object, which gives the truth or an error. But a token for a folder alone may not look for one.
		if !errors.Is(err, keelhaul.ErrNotFound) && !errors.Is(err, keelhaul.ErrForbidden) && isForOpen() {
			return &driver.Attributes{}, nil
		}
		return nil, err
	}
	metadata := maps.Clone(info.Attributes)
	take := func(header string) string {
		delete(metadata, header)
		return info.Attributes[header]
	}
	return &driver.Attributes{
		CacheControl:       take(cacheControl),
		ContentDisposition: take(contentDisposition),
		ContentEncoding:    take(contentEncoding),
		ContentLanguage:    take(contentLanguage),
		ContentType:        info.ContentType,
		Metadata:           metadata,
		ModTime:            info.Modified,
		Size:               info.Size,
		ETag:               `"` + info.ETag + `"`,
		AsFunc:             expose(info),
	}, nil
}

func (b *bucket) ListPaged(ctx context.Context, opts *driver.ListOptions) (*driver.ListPage, error) {
	options := &keelhaul.ListOptions{Prefix: opts.Prefix, Delimiter: opts.Delimiter, PageSize: opts.PageSize, Cursor: opts.PageToken}
	if err := before(opts.BeforeList, options); err != nil {
		return nil, err
	}
	page, err := b.client.ListPage(ctx, b.name, options)
	for err == nil && len(page.Entries) == 0 && len(page.Next) > 0 {
		options.Cursor = page.Next
		page, err = b.client.ListPage(ctx, b.name, options)
	}
	if err == nil && len(page.Entries) == 0 && len(opts.PageToken) == 0 && opts.Prefix != "" && isForOpen() {
		err = b.expectAbsent(ctx, strings.TrimSuffix(opts.Prefix, "/"))
	}
	if err != nil {
		return nil, err
	}
	result := &driver.ListPage{NextPageToken: page.Next}
	for _, entry := range page.Entries {
		result.Objects = append(result.Objects, &driver.ListObject{
			Key: entry.Name, IsDir: entry.IsPrefix, ModTime: entry.Modified, Size: entry.Size, AsFunc: expose(entry),
		})
	}
	return result, nil
}

// isForOpen reports whether the CDK's Open, of io/fs, has called the method that asks. Open drops the
// error of its look for an object, and then takes an empty list of the folder of that name for an
// absence. Only the stack tells its calls from any other.
func isForOpen() bool {
	callers := make([]uintptr, 16)
	const ours = 3 // Callers, this function and that method
	for runtime.Callers(ours, callers) == len(callers) {
		callers = make([]uintptr, 2*len(callers))
	}
	frames := runtime.CallersFrames(callers)
	for {
		frame, _ := frames.Next()
		// A callback of the application's may make calls of its own within an Open.
		if !strings.Contains(frame.Function, "gocloud.dev/blob") {
			return false
		}
		if strings.HasSuffix(frame.Function, "gocloud.dev/blob.(*Bucket).Open") {
			return true
		}
	}
}

// expectNoFolder fails unless the cluster says that no name is under key.
func (b *bucket) expectNoFolder(ctx context.Context, key string) error {
	page, err := b.ListPaged(ctx, &driver.ListOptions{Prefix: key + "/", PageSize: 1})
	if err == nil && len(page.Objects) > 0 {
		return fmt.Errorf("%w: %s is a folder, but the first look for it did not show that", keelhaul.ErrUnavailable, key)
	}
	return err
}

// expectAbsent fails unless the cluster says that there is no such object.
func (b *bucket) expectAbsent(ctx context.Context, key string) error {
	_, err := b.client.Stat(ctx, b.name, key, nil)
	if errors.Is(err, keelhaul.ErrNotFound) {
		return nil
	}
	if err == nil {
		return fmt.Errorf("%w: %s is an object, but the first look for it did not show that", keelhaul.ErrUnavailable, key)
	}
	return err
}

func (b *bucket) NewRangeReader(ctx context.Context, key string, offset, length int64, opts *driver.ReaderOptions) (driver.Reader, error) {
	options := &keelhaul.GetOptions{}
	switch {
	case length == 0:
		options.Range = keelhaul.Last(0)
	case length > 0:
		options.Range = keelhaul.Between(offset, offset+min(length, math.MaxInt64-offset))
	case offset > 0:
		options.Range = keelhaul.From(offset)
	}
	asked := options.Range
	if err := before(opts.BeforeRead, options); err != nil {
		return nil, err
	}
	r, err := b.client.Get(ctx, b.name, key, options)
	if errors.Is(err, keelhaul.ErrBadRange) && options.Range == asked { // in the CDK, reading at the end gives no bytes
		options.Range = keelhaul.Last(0)
		r, err = b.client.Get(ctx, b.name, key, options)
		if err == nil && r.Info().Size > offset { // it was replaced by a longer one in between
			r.Close()
			return b.NewRangeReader(ctx, key, offset, length, opts)
		}
	}
	if errors.Is(err, keelhaul.ErrNotFound) && isForOpen() {
		err = cmp.Or(b.expectNoFolder(ctx, key), err)
	}
	if err != nil {
		return nil, err
	}
	if version := r.Info().Version; options.Version != version {
		pin(opts, version)
	}
	return b.join(ctx, key, opts, r), nil
}

// pin keeps a reader on its version. After a seek the CDK opens another of ours, and all that the
// two have in common is opts, which it made for that reader.
func pin(opts *driver.ReaderOptions, version uint64) {
	hook := opts.BeforeRead
	opts.BeforeRead = func(as func(any) bool) error {
		var options *keelhaul.GetOptions
		as(&options)
		err := before(hook, options)
		options.Version, options.Wait = version, 0
		return err
	}
}

func (r *reader) Attributes() *driver.ReaderAttributes {
	info := r.Info()
	return &driver.ReaderAttributes{ContentType: info.ContentType, ModTime: info.Modified, Size: info.Size}
}

func (r *reader) As(target any) bool { return expose(r.Info())(target) }

func (b *bucket) NewTypedWriter(ctx context.Context, key, contentType string, opts *driver.WriterOptions) (driver.Writer, error) {
	if key == "" {
		return nil, fmt.Errorf("%w: the key is empty", keelhaul.ErrInvalid)
	}
	attributes := map[string]string{
		cacheControl:       opts.CacheControl,
		contentDisposition: opts.ContentDisposition,
		contentEncoding:    opts.ContentEncoding,
		contentLanguage:    opts.ContentLanguage,
	}
	maps.DeleteFunc(attributes, func(_, value string) bool { return value == "" })
	maps.Copy(attributes, opts.Metadata)
	options := &keelhaul.PutOptions{Metadata: keelhaul.Metadata{ContentType: contentType, Attributes: attributes}}
	if opts.IfNotExist {
		options.If = keelhaul.IfAbsent()
	}
	if err := before(opts.BeforeWrite, options); err != nil {
		return nil, err
	}
	put := func(source io.Reader) error {
		_, err := b.client.Put(ctx, b.name, key, source, options)
		return err
	}
	stream := b.client.Create(ctx, b.name, key, options)
	return &writer{Writer: stream, put: put, close: stream.Close}, nil
}

type writer struct {
	*keelhaul.Writer
	put   func(io.Reader) error
	close func() error
}

// Upload implements driver.Uploader, and comes in place of any Write. Without it, the CDK would
// commit whatever a source had given before it failed, or changed.
func (w *writer) Upload(source io.Reader) error {
	w.Abort()
	err := w.put(source)
	w.close = func() error { return err }
	return err
}

func (w *writer) Close() error { return w.close() }

func (b *bucket) Copy(ctx context.Context, key, sourceKey string, opts *driver.CopyOptions) error {
	options := &keelhaul.CopyOptions{}
	if err := before(opts.BeforeCopy, options); err != nil {
		return err
	}
	_, err := b.client.Copy(ctx, b.name, key, b.name, sourceKey, options)
	return err
}

func (b *bucket) Delete(ctx context.Context, key string, opts *driver.DeleteOptions) error {
	options := &keelhaul.DeleteOptions{}
	if err := before(opts.BeforeDelete, options); err != nil {
		return err
	}
	deleted, err := b.client.Delete(ctx, b.name, key, options)
	if err == nil && !deleted.Existed {
		return &keelhaul.Error{Op: "delete", Bucket: b.name, Name: key, Err: keelhaul.ErrNotFound}
	}
	return err
}

func (b *bucket) SignedURL(context.Context, string, *driver.SignedURLOptions) (string, error) {
	return "", fmt.Errorf("%w: Keelhaul has no signed URLs", keelhaul.ErrUnsupported)
}

func (b *bucket) Close() error {
	if b.ownsClient {
		return b.client.Close()
	}
	return nil
}

func (b *bucket) As(target any) bool { return expose(b.client)(target) }

func (b *bucket) ErrorAs(err error, target any) bool { return errors.As(err, target) }

func (b *bucket) ErrorCode(err error) gcerrors.ErrorCode {
	code, _ := errors.AsType[keelhaul.Code](err)
	switch code {
	case keelhaul.ErrNotFound, keelhaul.ErrBucketNotFound, keelhaul.ErrVersionGone:
		return gcerrors.NotFound
	case keelhaul.ErrConditionFailed, keelhaul.ErrKeyReused, keelhaul.ErrKeyExpired:
		return gcerrors.FailedPrecondition
	case keelhaul.ErrUnauthenticated, keelhaul.ErrForbidden:
		return gcerrors.PermissionDenied
	case keelhaul.ErrInvalid, keelhaul.ErrBadRange, keelhaul.ErrSizeMismatch:
		return gcerrors.InvalidArgument
	case keelhaul.ErrUnsupported:
		return gcerrors.Unimplemented
	case keelhaul.ErrBusy, keelhaul.ErrStorageFull:
		return gcerrors.ResourceExhausted
	}
	if errors.Is(err, keelhaul.ErrTimeout) {
		return gcerrors.DeadlineExceeded
	}
	return gcerrors.Unknown
}

// expose makes one of the CDK's As functions.
func expose[T any](value T) func(any) bool {
	return func(target any) bool {
		pointer, ok := target.(*T)
		if ok {
			*pointer = value
		}
		return ok
	}
}

// before lets the caller's hook, if there is one, change the options.
func before[T any](hook func(func(any) bool) error, options *T) error {
	if hook == nil {
		return nil
	}
	return hook(expose(options))
}
