package keelhaul_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func Example() {
	ctx := context.Background()
	client, err := keelhaul.Open("") // the path of client.toml, or "" for $KEELHAUL_CONFIG
	if err != nil {
		log.Panic(err)
	}
	defer client.Close()

	if _, err := client.CreateBucket(ctx, "media", nil); err != nil && !errors.Is(err, keelhaul.ErrBucketExists) {
		log.Panic(err)
	}
	if _, err := client.Put(ctx, "media", "hello.txt", strings.NewReader("hello, world"), nil); err != nil {
		log.Panic(err)
	}
	r, err := client.Get(ctx, "media", "hello.txt", &keelhaul.GetOptions{Range: keelhaul.Last(5)})
	if err != nil {
		log.Panic(err)
	}
	defer r.Close()
	if _, err := io.Copy(os.Stdout, r); err != nil {
		log.Panic(err)
	}
	// Output: world
}

// connect gives an example a client, and the bucket "media".
func connect() (context.Context, *keelhaul.Client) {
	ctx, client := context.Background(), must(keelhaul.Open(""))
	client.CreateBucket(ctx, "media", nil)
	return ctx, client
}

func ExampleClient_Create() {
	ctx, client := connect()
	defer client.Close()

	w := client.Create(ctx, "media", "live/index.m3u8", nil)
	defer w.Abort() // does nothing after Close
	for segment := range 3 {
		if _, err := fmt.Fprintf(w, "%d.ts\n", segment); err != nil {
			log.Panic(err)
		}
	}
	if err := w.Close(); err != nil { // only now do readers see it
		log.Panic(err)
	}
	fmt.Println(w.Info().Size)
	// Output: 15
}

func ExampleMultipart() {
	ctx, client := connect()
	defer client.Close()

	upload, err := client.CreateMultipart(ctx, "media", "joined.txt", nil)
	if err != nil {
		log.Panic(err)
	}
	for i, text := range []string{"any ", "size"} {
		same := client.Multipart("media", "joined.txt", upload.ID()) // as another process would
		if _, err = same.PutPart(ctx, i+1, strings.NewReader(text), nil); err != nil {
			log.Panic(err)
		}
	}
	info, err := upload.Finish(ctx, 2, nil)
	fmt.Println(info.Size, err)
	// Output: 8 <nil>
}

func ExampleClient_List() {
	ctx, client := connect()
	defer client.Close()
	must(client.PutBytes(ctx, "media", "films/a.mp4", nil, nil))
	must(client.PutBytes(ctx, "media", "films/stills/1.jpg", nil, nil))

	for entry, err := range client.List(ctx, "media", &keelhaul.ListOptions{Prefix: "films/", Delimiter: "/"}) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(entry.Name, entry.IsPrefix)
	}
	// Output:
	// films/a.mp4 false
	// films/stills/ true
}

func ExampleClient_Watch() {
	ctx, client := connect()
	defer client.Close()
	must(client.CreateBucket(ctx, "masters", &keelhaul.BucketOptions{Feed: true}))
	must(client.PutBytes(ctx, "masters", "film.mov", nil, nil))
	must(client.Delete(ctx, "masters", "film.mov", nil))

	for change, err := range client.Watch(ctx, "masters", &keelhaul.WatchOptions{From: keelhaul.FromStart}) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(change.Name, change.Deleted)
		if change.Deleted {
			break
		}
	}
	// Output:
	// film.mov false
	// film.mov true
}

func ExampleClient_Undo() {
	ctx, client := connect()
	defer client.Close()
	client.CreateBucket(ctx, "vault", nil)

	if err := client.KeepOld(ctx, "vault", 30*24*time.Hour, nil); err != nil {
		log.Panic(err)
	}
	good, _ := client.PutBytes(ctx, "vault", "a.mov", []byte("good"), nil)
	client.Delete(ctx, "vault", "a.mov", nil)

	// Or for many names: &keelhaul.UndoOptions{Prefix: true, Ago: 10 * time.Minute}
	counts, err := client.Undo(ctx, "vault", "a.mov", &keelhaul.UndoOptions{Version: good.Version})
	fmt.Println(counts[keelhaul.Restored], err)

	typed := &keelhaul.SetOptions{Metadata: keelhaul.Metadata{ContentType: "video/quicktime"}}
	info, err := client.SetMetadata(ctx, "vault", "a.mov", typed)
	fmt.Println(info.Size, err)
	// Output:
	// 1 <nil>
	// 4 <nil>
}

func ExampleClient_Follow() {
	ctx, client := connect()
	defer client.Close()

	w := client.Create(ctx, "media", "news.ts", &keelhaul.PutOptions{Live: true})
	defer w.Abort()
	fmt.Fprintln(w, "headlines")

	f, err := client.Follow(ctx, "media", "news.ts", &keelhaul.FollowOptions{Wait: time.Minute})
	if err != nil {
		log.Panic(err)
	}
	defer f.Close()
	var word string
	if _, err := fmt.Fscanln(f, &word); err != nil { // before the commit
		log.Panic(err)
	}
	fmt.Println(word, w.Close())
	// Output: headlines <nil>
}

func ExampleError() {
	ctx, client := connect()
	defer client.Close()

	claim := &keelhaul.PutOptions{If: keelhaul.IfAbsent(), Key: keelhaul.Key{ID: "worker-7"}}
	switch _, err := client.PutBytes(ctx, "media", "jobs/42", []byte("worker-7"), claim); {
	case err == nil:
		fmt.Println("the job is ours")
	case errors.Is(err, keelhaul.ErrConditionFailed):
		fmt.Println("another worker has it")
	case errors.Is(err, keelhaul.ErrOutcomeUnknown):
		fmt.Println("it may be ours: the same call, made again, will tell")
	default: // errors.Is(err, keelhaul.ErrFailed)
		fmt.Println("nothing was written:", err)
	}
	// Output: the job is ours
}

func TestTheGuideQuotesExamplesThatRun(t *testing.T) {
	examples := string(must(os.ReadFile("example_test.go"))) + string(must(os.ReadFile("khblob/example_test.go")))
	examples = strings.ReplaceAll(examples, "\n\t", "\n")
	quotes := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(string(must(os.ReadFile("README.md"))), -1)
	if len(quotes) == 0 {
		t.Fatal("the guide has no examples")
	}
	for _, quote := range quotes {
		if !strings.Contains(examples, quote[1]) {
			t.Errorf("no example runs this:\n%s", quote[1])
		}
	}
}
