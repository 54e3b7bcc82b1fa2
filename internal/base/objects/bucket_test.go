package objects_test

import (
	"bytes"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/objects"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

func TestAStoreExtendsAFileOrLeavesThatToTheCaller(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct {
		quirks     s3test.Quirks
		size, tail int
		isDone     bool
	}{
		"a short tail":                {s3test.Quirks{EqualParts: true}, 6 * mib, 100, true},
		"a tail of more than a part":  {s3test.Quirks{EqualParts: true}, 10 * mib, 9 * mib, true},
		"a tail longer than its file": {s3test.Quirks{EqualParts: true}, 6 * mib, 7 * mib, false},
		"a store that copies no part": {s3test.Quirks{CopiesNoParts: true}, 6 * mib, 100, false},
	} {
		t.Run(name, func(t *testing.T) {
			store := &s3test.Memory{Quirks: c.quirks}
			file, tail := bytes.Repeat([]byte("f"), c.size), bytes.Repeat([]byte("t"), c.tail)
			store.Restore(map[string]s3test.Object{"at/file": {Content: file, ETag: `"file"`}})
			folder := folderIn(t, store)
			isDone, err := folder.Extend(t.Context(), "copy", folder, "file", int64(c.size), tail)
			if isDone != c.isDone || err != nil || len(store.UploadIDs()) > 0 {
				t.Fatalf("got %t and %v, and the uploads %v are left", isDone, err, store.UploadIDs())
			}
			if got := store.Objects()["at/copy"].Content; isDone && !bytes.Equal(got, slices.Concat(file, tail)) {
				t.Errorf("the copy has %d bytes, and is not the file and its tail", len(got))
			}
		})
	}
}

func folderIn(t *testing.T, store *s3test.Memory) objects.Folder {
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	for _, variable := range s3test.Environment(server.URL) {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	bucket, err := s3.Open(t.Context(), s3test.Bucket, s3.Link{})
	if err != nil {
		t.Fatal(err)
	}
	return objects.InBucket(bucket, s3.Location{Bucket: s3test.Bucket, Key: "at"})
}
