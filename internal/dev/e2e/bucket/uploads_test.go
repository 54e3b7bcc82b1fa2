package bucket_test

import (
	"bytes"
	"crypto/sha256"
	"io"
	"net/http"
	"sync"
)

// A body is what one request has sent to the store.
type body struct {
	sum    [sha256.Size]byte
	size   int64
	isPart bool
}

// bodies counts how often each body reaches the store during work.
//
// On a busy machine a slow task gets a rival, which sends the same bytes, and the loser's upload is abandoned.
// Only such a copy is left out. One that becomes an object counts, and so do abandoned bytes that are no copy.
func (r *rig) bodies(work func()) map[body]int64 {
	var mu sync.Mutex
	counts, uploadsOf, isCompleted := map[body]int64{}, map[body][]string{}, map[string]bool{}
	r.intercept(func(_ http.ResponseWriter, request *http.Request, pass func()) {
		content, err := io.ReadAll(request.Body)
		if err != nil {
			panic(http.ErrAbortHandler) // the sender has left
		}
		request.Body = io.NopCloser(bytes.NewReader(content))
		sent, upload := body{sha256.Sum256(content), int64(len(content)), isPart(request)}, request.URL.Query().Get("uploadId")
		mu.Lock()
		switch {
		case request.Method == http.MethodPost:
			isCompleted[upload] = true
		case sent.isPart:
			uploadsOf[sent] = append(uploadsOf[sent], upload)
		case request.Method == http.MethodPut && upload == "":
			counts[sent]++
		}
		mu.Unlock()
		pass()
	})
	defer r.stopIntercepting()
	work()
	mu.Lock()
	defer mu.Unlock()
	for sent, uploads := range uploadsOf {
		for _, upload := range uploads {
			if isCompleted[upload] {
				counts[sent]++
			}
		}
		counts[sent] = max(counts[sent], 1)
	}
	return counts
}

// uploads counts the bytes that reach the store during work.
func (r *rig) uploads(work func()) (size int64) {
	for sent, count := range r.bodies(work) {
		size += count * sent.size
	}
	return size
}

// smallFiles counts the files of one part that are uploaded during work.
func (r *rig) smallFiles(work func()) (files int64) {
	for sent, count := range r.bodies(work) {
		if sent.isPart {
			files += count
		}
	}
	return files
}
