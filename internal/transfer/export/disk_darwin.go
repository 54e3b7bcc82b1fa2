package export

import "golang.org/x/sys/unix"

func renameSwap(a, b string) error { return unix.RenamexNp(a, b, unix.RENAME_SWAP) }
