package writeproto

import (
	"errors"
	"fmt"
	"mime"

	"kestrelgrid.example/sluice/internal/format/protofield"
)

// A Version is one of the protocol's two messages, or Sluice's own.
type Version int

// The versions.
const (
	V1 Version = iota + 1
	V2
	// Chunks is V1 with further entries, in field 5. Each has its labels in order, and then one encoded chunk in field 15.
	Chunks
)

// MaxChunks bounds the work of a request, since a chunk of 30 bytes can hold chunk.MaxSamples.
const MaxChunks = 4096

const protobufType, chunksMessage = "application/x-protobuf", "sluice.WriteChunks"

// VersionOf returns the message that a Content-Type names. Only the header can
// tell them apart: read as the other version, each looks like an empty request.
func VersionOf(contentType string) (Version, error) {
	if contentType == "" { // Prometheus takes this for 1.0, and old senders rely on it
		return V1, nil
	}
	if media, params, err := mime.ParseMediaType(contentType); err == nil && media == protobufType {
		switch params["proto"] {
		case "", "prometheus.WriteRequest":
			return V1, nil
		case "io.prometheus.write.v2.Request":
			return V2, nil
		case chunksMessage:
			return Chunks, nil
		}
	}
	return 0, fmt.Errorf("the Content-Type %.100q is neither application/x-protobuf nor "+
		"application/x-protobuf;proto=io.prometheus.write.v2.Request", contentType)
}

const (
	v1Series    = 1<<3 | protofield.Bytes
	v1Exemplar  = 3<<3 | protofield.Bytes
	v1Histogram = 4<<3 | protofield.Bytes

	v2Symbol     = 4<<3 | protofield.Bytes
	v2Series     = 5<<3 | protofield.Bytes
	v2References = 1<<3 | protofield.Bytes
	v2Reference  = 1<<3 | protofield.Varint // the unpacked form
	v2Histogram  = 3<<3 | protofield.Bytes
	v2Exemplar   = 4<<3 | protofield.Bytes

	// Every release refuses this field in a 1.0 request. So a chunk is not skipped even if its Content-Type gets lost.
	chunkSeries = v2Series
	chunkData   = 15<<3 | protofield.Bytes
)

// A Request is a decompressed message whose outer fields are known to be sound.
type Request struct {
	// Series, Symbols and Chunks count the message's entries.
	Series, Symbols, Chunks int

	version Version
	message []byte
}

// Survey checks and counts the outer fields of a message of less than 4 GiB. It allocates nothing.
func Survey(version Version, message []byte) (Request, error) {
	r, foreign := Request{version: version, message: message}, false
	fields := protofield.Scan(message)
	for fields.Next() {
		switch tag := fields.Tag; {
		case tag == r.seriesTag():
			r.Series++
		case r.isChunk(tag):
			r.Chunks++
		case tag == v1Series || tag == v2Series:
			foreign = true
		case tag == v2Symbol && version == V2:
			r.Symbols++
			if r.Symbols == 1 && len(fields.Bytes) > 0 {
				return r, errors.New("the first symbol must be the empty string")
			}
		}
	}
	if foreign && fields.Err() == nil {
		return r, errors.New("the body holds series of the other remote write version than its Content-Type names")
	}
	return r, fields.Err()
}

func (r Request) seriesTag() protofield.Tag {
	if r.version == V2 {
		return v2Series
	}
	return v1Series
}

func (r Request) isChunk(tag protofield.Tag) bool { return r.version == Chunks && tag == chunkSeries }
