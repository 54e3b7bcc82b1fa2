// Sluice is a metrics query engine that streams huge results through a tree of servers.
// One binary is every kind of node, and every command for users and operators. Package internal/cli defines them.
//
//	sluice up --dir trial --synthetic-series 100000
package main

import (
	"os"

	"kestrelgrid.example/sluice/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
