package sink

import (
	"bufio"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"strconv"
	"sync"
)

const crcTrailer = "x-amz-checksum-crc32c"

// ErrBadDigest means that a part is not what its trailer says.
var ErrBadDigest = errors.New("the part's CRC-32C is wrong")

var scratch = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// Drop reads r to its end, in far larger reads than io.Discard makes.
func Drop(r io.Reader) (int64, error) { return pour(io.Discard, r) }

func pour(w io.Writer, r io.Reader) (int64, error) {
	buffer := scratch.Get().(*[256 << 10]byte)
	defer scratch.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{r}, buffer[:])
}

// HasTrailer reports whether a request's body is in the encoding aws-chunked, with a CRC-32C after it.
func HasTrailer(r *http.Request) bool { return r.Header.Get("X-Amz-Trailer") == crcTrailer }

// CopyBody copies the content of a request to w, and checks it against its trailer, if it has one.
func CopyBody(w io.Writer, r *http.Request) (int64, error) {
	if !HasTrailer(r) {
		return pour(w, r.Body)
	}
	body, sum := bufio.NewReader(r.Body), crc32.New(crc32.MakeTable(crc32.Castagnoli))
	size, err := pour(io.MultiWriter(sum, w), httputil.NewChunkedReader(body))
	if err != nil {
		return size, err
	}
	trailer, err := textproto.NewReader(body).ReadMIMEHeader()
	switch {
	case err != nil:
		return size, err
	case r.Header.Get("X-Amz-Decoded-Content-Length") != strconv.FormatInt(size, 10):
		return size, io.ErrUnexpectedEOF
	case trailer.Get(crcTrailer) != base64.StdEncoding.EncodeToString(sum.Sum(nil)):
		return size, ErrBadDigest
	}
	return size, nil
}

func dropPart(w http.ResponseWriter, r *http.Request) {
	switch size, err := CopyBody(io.Discard, r); {
	case errors.Is(err, ErrBadDigest):
		refuse(w, http.StatusBadRequest, "BadDigest")
	case err != nil:
		refuse(w, http.StatusBadRequest, "IncompleteBody")
	default:
		w.Header().Set("ETag", fmt.Sprintf(`"%d-dropped"`, size))
	}
}
