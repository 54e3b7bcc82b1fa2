package writeproto

//go:generate go run -C ../../dev/asmgen . -pkg writeproto -out ../../format/writeproto/assembly_amd64.s -stubs ../../format/writeproto/assembly_amd64.go

import "golang.org/x/sys/cpu"

var hasAssembly = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2
