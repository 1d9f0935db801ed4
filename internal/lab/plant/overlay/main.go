// Command overlay is plant.Overlay for scripts:
//
//	go build "$(go run ./internal/lab/plant/overlay DIR)" ./cmd/braid
package main

import (
	"fmt"
	"log"
	"os"

	"github.com/braid-net/braid/internal/lab/plant"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give a directory for the edited files")
	}
	flag, err := plant.Overlay(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(flag)
}
