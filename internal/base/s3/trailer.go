package s3

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/http"
	"strconv"
)

// A part may have a CRC-32C after its bytes, in place of an MD5 before them, which costs thirty times as much.
// Some stores ignore a checksum, so a trailer is used only where a probe has seen it enforced.
// journal/a-crc-where-the-store-checks-it.md has the options.
const (
	trailedPayload = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	trailerName    = "x-amz-checksum-crc32c"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// chunkAround returns what makes a part's bytes one chunk of the encoding aws-chunked, with the trailer.
func chunkAround(bytes int64, sum uint32) (before, after []byte) {
	encoded := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, sum))
	return fmt.Appendf(nil, "%x\r\n", bytes), fmt.Appendf(nil, "\r\n0\r\n%s:%s\r\n\r\n", trailerName, encoded)
}

// announceTrailer changes a request for a part's bare bytes to one for their chunk.
func announceTrailer(r *http.Request) {
	r.Header.Set("Content-Encoding", "aws-chunked")
	r.Header.Set("X-Amz-Content-Sha256", trailedPayload)
	r.Header.Set("X-Amz-Trailer", trailerName)
	r.Header.Set("X-Amz-Decoded-Content-Length", strconv.FormatInt(r.ContentLength, 10))
	before, after := chunkAround(r.ContentLength, 0)
	r.ContentLength += int64(len(before) + len(after))
}
