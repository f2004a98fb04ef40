// Mirror copies the files that its input names, 256 at a time, for bench/links.
//
//	mirror up|down BUCKET FOLDER
package main

import (
	"bufio"
	"context"
	"io"
	"log"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	keelhaul "github.com/keelhaul/keelhaul/sdk/go"
)

func main() {
	client, err := keelhaul.Open("")
	if err != nil {
		log.Fatal(err)
	}
	transfer := map[string]func(context.Context, *keelhaul.Client, string, string, string) error{"up": upload, "down": download}[os.Args[1]]
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(256)
	for names := bufio.NewScanner(os.Stdin); names.Scan(); {
		name := names.Text()
		group.Go(func() error { return transfer(ctx, client, os.Args[2], name, filepath.Join(os.Args[3], name)) })
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
}

func upload(ctx context.Context, client *keelhaul.Client, bucket, name, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = client.Put(ctx, bucket, name, file, nil)
	return err
}

func download(ctx context.Context, client *keelhaul.Client, bucket, name, path string) error {
	body, err := client.Get(ctx, bucket, name, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(file, body)
	return err
}
