package s3

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"strconv"
	"time"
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

// ChecksTrailers reports whether the store takes a sound part with a trailer, and refuses a damaged one.
// The first call finds out, with the last part number of u, which its caller must not use.
// Any other answer, or a slow one, means no: MD5 only costs time.
func (b *Bucket) ChecksTrailers(ctx context.Context, u Upload) bool {
	if !b.probing.Swap(true) {
		b.checksTrailers = b.probeTrailers(ctx, u)
		close(b.probed)
	}
	<-b.probed
	return b.checksTrailers
}

func (b *Bucket) probeTrailers(ctx context.Context, u Upload) bool {
	const probeBytes, probeTime = 64 << 10, 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, probeTime)
	defer cancel()
	content := make([]byte, probeBytes)
	sum := crc32.Checksum(content, castagnoli)
	signature, err := b.Signer(u)(ctx, Digest{Number: MaxParts, Bytes: probeBytes})
	if err != nil {
		return false
	}
	if _, err := b.link.put(ctx, signature, content, sum); err != nil {
		return false
	}
	content[probeBytes/2] ^= 1
	_, err = b.link.put(ctx, signature, content, sum)
	r, answered := errors.AsType[*refusal](err)
	return answered && r.isDamage()
}
