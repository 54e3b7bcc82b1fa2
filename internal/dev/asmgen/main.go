// Asmgen writes Sluice's vector assembly. Run it with "go generate ./...".
//
// Each function that it writes has a twin in plain Go, which documents it and is
// its test's reference. The assembly checks no bounds: its Go caller does.
// Asmgen is a module of its own so that Sluice does not depend on avo.
package main

import (
	"flag"
	"log"

	"github.com/mmcloughlin/avo/build"
)

func main() {
	flag.Parse()
	build.ConstraintExpr("amd64")
	defineLaneNumbers()
	switch pkg := flag.Lookup("pkg").Value.String(); pkg {
	case "vector":
		integerLoops()
		packingLoops()
		huffmanLoop()
		floatLoops()
		checksumLoops()
		stepLoops()
		avx2Loops()
		avx2PackingLoops()
		avx2UnpackingLoops()
		avx2TotalLoops()
		prefetchLoop()
		transposeLoop()
		sipHashLoop()
		xxHashLoop()
	case "snappy":
		snappyLoop()
	case "writeproto":
		labelLoop()
	case "synthetic":
		waveLoop()
	default:
		log.Fatalf("package %q has no assembly", pkg)
	}
	build.Generate()
}
