// Command braid runs and manages the nodes of a Braid overlay.
package main

import (
	"os"

	"github.com/braid-net/braid/internal/lab/command"
	"github.com/braid-net/braid/internal/run/cli"
)

func main() { os.Exit(cli.Main(command.New(), command.NewPlan())) }
