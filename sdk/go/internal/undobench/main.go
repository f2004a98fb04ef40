// Command undobench makes the calls that bench/undo times. It reads one from each line of its input,
// and prints a line when that is done.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	client, err := keelhaul.Open("")
	if err != nil {
		log.Fatal(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); fmt.Println("done") {
		words := strings.Fields(lines.Text())
		if err := call(context.Background(), client, words[0], words[1], words[2], words[3:]); err != nil {
			log.Fatal(err)
		}
	}
}

func call(ctx context.Context, client *keelhaul.Client, verb, bucket, name string, more []string) (err error) {
	switch verb {
	case "put":
		_, err = client.PutBytes(ctx, bucket, name, make([]byte, 1024), nil)
	case "set":
		_, err = client.SetMetadata(ctx, bucket, name, &keelhaul.SetOptions{Metadata: keelhaul.Metadata{ContentType: more[0]}})
	case "finish":
		count, _ := strconv.Atoi(more[1])
		_, err = client.Multipart(bucket, name, more[0]).Finish(ctx, count, nil)
	case "list":
		for _, err = range client.Versions(ctx, bucket, &keelhaul.VersionsOptions{Prefix: name, Markers: true}) {
		}
	case "undo":
		then, _ := time.Parse(time.RFC3339, more[0])
		_, err = client.Undo(ctx, bucket, name, &keelhaul.UndoOptions{Prefix: true, Time: then})
	case "restore":
		version, _ := strconv.ParseUint(more[0], 10, 64)
		_, err = client.Undo(ctx, bucket, name, &keelhaul.UndoOptions{Version: version})
	default:
		err = fmt.Errorf("%s is no call", verb)
	}
	return err
}
