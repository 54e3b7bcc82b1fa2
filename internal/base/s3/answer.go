package s3

import (
	"bytes"
	"encoding/xml"
	"io"
	"io/fs"
	"net/http"
	"strings"
)

// A body is what the answer to a request must carry.
type body int

const (
	// noBody is for requests whose result is in the status and the headers.
	noBody body = iota
	// resultBody is an XML document, such as ListBucketResult.
	resultBody
	// objectBody is the content of an object, which the caller reads.
	objectBody
)

// The bounds of an answer's document. A page of a listing has at most 1,000 keys of 1 KiB.
const maxErrorBytes, maxResultBytes = 16 << 10, 16 << 20

// exchange sends a request, and returns an error unless the answer is a success with the wanted body.
// The status alone says little: S3 sends 200 before it has done a slow request, and may still fail.
func (l Link) exchange(request *http.Request, wanted body) (*http.Response, error) {
	response, err := l.do(request)
	if err != nil {
		return nil, err
	}
	succeeded := response.StatusCode/100 == 2
	if succeeded && wanted == objectBody {
		return response, nil
	}
	defer response.Body.Close()
	limit := int64(maxErrorBytes)
	if succeeded && wanted == resultBody {
		limit = maxResultBytes
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, limit))
	if err != nil {
		return nil, err
	}
	var document struct {
		XMLName       xml.Name
		Code, Message string
	}
	whole := xml.Unmarshal(text, &document) == nil
	switch root := document.XMLName.Local; {
	case response.StatusCode == http.StatusNotFound && request.Method == http.MethodHead:
		return nil, fs.ErrNotExist
	case !succeeded && document.Code == "":
		return nil, refused(response.StatusCode, "", http.StatusText(response.StatusCode))
	case !succeeded || root == "Error":
		return nil, refused(response.StatusCode, document.Code, document.Message)
	case wanted == resultBody && (!whole || !strings.HasSuffix(root, "Result")):
		return nil, lacks("its result")
	}
	read := *response
	read.Body = io.NopCloser(bytes.NewReader(text))
	return &read, nil
}
