package params

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"
)

const (
	urlEncoded    = "application/x-www-form-urlencoded"
	multipartForm = "multipart/form-data"
)

// readValues returns the parameters of r's body, followed by those of its URL.
// Request.ParseForm would pass over a body of another type, and over that of a GET.
// Before it parses them, it tells reserve how long they are, and how many there may be.
func readValues(r *http.Request, reserve func(textBytes, entries int) error) (url.Values, error) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	// Each header of a part is an entry too.
	entries := strings.Count(r.URL.RawQuery, "&") + bytes.Count(body, []byte("&")) + bytes.Count(body, []byte("\n"))
	if err := reserve(len(body)+len(r.URL.RawQuery), entries); err != nil {
		return nil, err
	}
	values, err := parseBody(r.Header, body)
	if err != nil {
		return nil, err
	}
	inURL, err := url.ParseQuery(r.URL.RawQuery)
	for name, list := range inURL {
		values[name] = append(values[name], list...)
	}
	return values, err
}

func parseBody(header http.Header, body []byte) (url.Values, error) {
	if len(body) == 0 {
		return url.Values{}, nil
	}
	if encoding := header.Get("Content-Encoding"); encoding != "" && !strings.EqualFold(encoding, "identity") {
		return nil, fmt.Errorf("the body has the Content-Encoding %.64q; send it uncompressed", encoding)
	}
	switch mediaType, attributes, _ := mime.ParseMediaType(header.Get("Content-Type")); mediaType {
	case urlEncoded:
		if text := bytes.TrimSpace(body); bytes.HasPrefix(text, []byte("{")) { // as from curl -d
			return nil, errors.New("the body is JSON; send a form, as in start=0&end=60")
		}
		return url.ParseQuery(string(body))
	case multipartForm:
		return parseParts(multipart.NewReader(bytes.NewReader(body), attributes["boundary"]))
	}
	return nil, fmt.Errorf("the body has the Content-Type %.64q; send %s or %s",
		header.Get("Content-Type"), urlEncoded, multipartForm)
}

func parseParts(parts *multipart.Reader) (url.Values, error) {
	values := url.Values{}
	var value bytes.Buffer // a new one for each would take far more than a short part
	for {
		part, err := parts.NextPart()
		if err == io.EOF { // a body that is cut short gives an error that wraps io.EOF
			return values, nil
		}
		if err != nil {
			return nil, err
		}
		value.Reset()
		if _, err := value.ReadFrom(part); err != nil {
			return nil, err
		}
		if part.FormName() == "" {
			return nil, errors.New("a part of the body has no name")
		}
		values.Add(part.FormName(), value.String())
	}
}
