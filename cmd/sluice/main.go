// Sluice is a metrics query engine that streams huge results through a tree of servers.
package main

import (
	"os"

	"kestrelgrid.example/sluice/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
