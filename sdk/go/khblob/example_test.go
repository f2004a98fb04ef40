package khblob_test

import (
	"context"
	"fmt"
	"log"

	"gocloud.dev/blob"

	"github.com/keelhaul/keelhaul/sdk/go/internal/testcluster"
	_ "github.com/keelhaul/keelhaul/sdk/go/khblob"
)

func Example() {
	ctx := context.Background()
	if _, err := testcluster.Run("mb", "kh://media"); err != nil {
		log.Panic(err)
	}

	bucket, err := blob.OpenBucket(ctx, "kh://media")
	if err != nil {
		log.Panic(err)
	}
	defer bucket.Close()
	if err := bucket.WriteAll(ctx, "hello.txt", []byte("hello"), nil); err != nil {
		log.Panic(err)
	}

	text, err := bucket.ReadAll(ctx, "hello.txt")
	fmt.Println(string(text), err)
	// Output: hello <nil>
}
