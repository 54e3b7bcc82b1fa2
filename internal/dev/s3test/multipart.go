package s3test

import (
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/dev/sink"
)

const (
	minPartBytes = 5 << 20
	maxParts     = 10_000
)

func (m *Memory) begin(w io.Writer, r *http.Request, key string) {
	u := &upload{key: key, metadata: http.Header{}, parts: make(map[int]Object)}
	for name, values := range r.Header {
		if strings.HasPrefix(name, "X-Amz-Meta-") {
			u.metadata[name] = values
		}
	}
	if m.uploads == nil {
		m.uploads = make(map[string]*upload)
	}
	m.begun++
	id := fmt.Sprintf("%06d", m.begun)
	m.uploads[id] = u
	fmt.Fprintf(w, "<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>", id)
}

func (m *Memory) listUploads(w io.Writer, prefix, after string) {
	var ids []string
	for id, u := range m.uploads {
		if u.key == prefix || prefix == "" || !m.ListsUploadsByKey && strings.HasPrefix(u.key, prefix) {
			ids = append(ids, id)
		}
	}
	ids, more := page(ids, after)
	fmt.Fprintf(w, "<ListMultipartUploadsResult><IsTruncated>%t</IsTruncated>", more)
	for _, id := range ids {
		fmt.Fprintf(w, "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>", m.uploads[id].key, id)
	}
	if last := len(ids) - 1; more {
		fmt.Fprintf(w, "<NextKeyMarker>%s</NextKeyMarker><NextUploadIdMarker>%s</NextUploadIdMarker>",
			m.uploads[ids[last]].key, ids[last])
	}
	fmt.Fprint(w, "</ListMultipartUploadsResult>")
}

func (m *Memory) serveUpload(w http.ResponseWriter, r *http.Request, key string, body Object) *refusal {
	id := r.URL.Query().Get("uploadId")
	u := m.uploads[id]
	switch {
	case u == nil || u.key != key:
		return &refusal{http.StatusNotFound, "NoSuchUpload"}
	case r.Method == http.MethodPut && r.Header.Get(copySourceHeader) != "":
		return m.copyPart(w, r, u)
	case r.Method == http.MethodPut:
		return u.put(w, r, body)
	case r.Method == http.MethodGet:
		after, _ := strconv.Atoi(r.URL.Query().Get("part-number-marker")) // 0 if there is none
		u.list(w, after)
		return nil
	case r.Method == http.MethodDelete:
		w.WriteHeader(http.StatusNoContent)
	default:
		object, refused := u.join(body.Content, m.Quirks)
		if refused != nil {
			return refused
		}
		object.ETag, object.metadata = `"upload-`+id+`"`, u.metadata
		m.objects[key] = object
		fmt.Fprintf(w, "<CompleteMultipartUploadResult><ETag>%s</ETag></CompleteMultipartUploadResult>", object.ETag)
	}
	delete(m.uploads, id)
	return nil
}

const copySourceHeader = "X-Amz-Copy-Source"

// copyPart copies a whole object, which is all that Sluice asks for.
func (m *Memory) copyPart(w io.Writer, r *http.Request, u *upload) *refusal {
	source, found := m.objects[strings.TrimPrefix(r.Header.Get(copySourceHeader), Bucket+"/")]
	switch {
	case m.CopiesNoParts:
		return &refusal{http.StatusNotImplemented, "NotImplemented"}
	case !found:
		return &refusal{http.StatusNotFound, "NoSuchKey"}
	}
	number, _ := strconv.Atoi(r.URL.Query().Get("partNumber"))
	u.parts[number] = source
	fmt.Fprintf(w, "<CopyPartResult><ETag>%s</ETag></CopyPartResult>", source.ETag)
	return nil
}

func (u *upload) list(w io.Writer, after int) {
	numbers := slices.DeleteFunc(slices.Sorted(maps.Keys(u.parts)), func(n int) bool { return n <= after })
	fmt.Fprintf(w, "<ListPartsResult><IsTruncated>%t</IsTruncated>", len(numbers) > pageSize)
	for _, n := range numbers[:min(len(numbers), pageSize)] {
		fmt.Fprintf(w, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag><Size>%d</Size></Part>",
			n, u.parts[n].ETag, len(u.parts[n].Content))
	}
	if len(numbers) > pageSize {
		fmt.Fprintf(w, "<NextPartNumberMarker>%d</NextPartNumberMarker>", numbers[pageSize-1])
	}
	fmt.Fprint(w, "</ListPartsResult>")
}

// put takes only a part whose signature binds its length, and demands a checksum. That is Sluice's rule, and the others are S3's.
func (u *upload) put(w http.ResponseWriter, r *http.Request, body Object) *refusal {
	number, _ := strconv.Atoi(r.URL.Query().Get("partNumber"))
	signed := strings.Split(r.URL.Query().Get("X-Amz-SignedHeaders"), ";")
	bound, length := []string{"content-length", "content-md5", "host"}, strconv.FormatInt(r.ContentLength, 10)
	if sink.HasTrailer(r) {
		_, list, _ := strings.Cut(r.Header.Get("Authorization"), "SignedHeaders=")
		list, _, _ = strings.Cut(list, ",")
		signed = strings.Split(list, ";")
		bound, length = []string{"content-length", "host", "x-amz-trailer"}, r.Header.Get("X-Amz-Decoded-Content-Length")
	}
	for name := range r.Header {
		if name := strings.ToLower(name); strings.HasPrefix(name, "x-amz-") && !slices.Contains(signed, name) {
			return &refusal{http.StatusForbidden, "AccessDenied"}
		}
	}
	switch {
	case slices.ContainsFunc(bound, func(name string) bool { return !slices.Contains(signed, name) }),
		r.Header.Get("Content-MD5") == "" && !sink.HasTrailer(r):
		return &refusal{http.StatusForbidden, "SignatureDoesNotMatch"}
	case length != strconv.Itoa(len(body.Content)):
		return &refusal{http.StatusLengthRequired, "MissingContentLength"}
	case number < 1 || number > maxParts:
		return &refusal{http.StatusBadRequest, "InvalidArgument"}
	}
	u.parts[number] = body
	w.Header().Set("ETag", body.ETag)
	return nil
}

func (u *upload) join(request []byte, quirks Quirks) (whole Object, _ *refusal) {
	var list struct {
		Part []struct {
			PartNumber int
			ETag       string
		}
	}
	if xml.Unmarshal(request, &list) != nil || len(list.Part) == 0 {
		return whole, &refusal{http.StatusBadRequest, "MalformedXML"}
	}
	if quirks.WantsAllParts && len(list.Part) != len(u.parts) {
		return whole, &refusal{http.StatusBadRequest, "InvalidPart"}
	}
	first := len(u.parts[list.Part[0].PartNumber].Content)
	for i, listed := range list.Part {
		switch part := u.parts[listed.PartNumber]; {
		case part.ETag == "" || part.ETag != listed.ETag:
			return whole, &refusal{http.StatusBadRequest, "InvalidPart"}
		case i > 0 && listed.PartNumber <= list.Part[i-1].PartNumber:
			return whole, &refusal{http.StatusBadRequest, "InvalidPartOrder"}
		case i < len(list.Part)-1 && len(part.Content) < minPartBytes && !quirks.TakesSmallParts:
			return whole, &refusal{http.StatusBadRequest, "EntityTooSmall"}
		case quirks.EqualParts && (len(part.Content) > first || i < len(list.Part)-1 && len(part.Content) < first):
			return whole, &refusal{http.StatusBadRequest, "InvalidPart"}
		default:
			whole.Content = append(whole.Content, part.Content...)
		}
	}
	return whole, nil
}
