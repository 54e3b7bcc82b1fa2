// Package logqueue keeps a log whose disk or reader hangs from stopping the process that writes it.
//
// Lines keep their order, and the queue is bounded. Lines that do not fit are dropped and counted, and the count is
// reported once the log has caught up:
//
//	out := logqueue.New(os.Stderr, func(lines int) { log.Warn("lines were dropped", "count", lines) })
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// patience is how long a line is waited for. So a sound log has every line, even if the process ends right after it.
	patience = 250 * time.Millisecond
	// A log that has taken slowLine for each of the last slowLines lines is not waited for, or it would set the node's pace.
	slowLine, slowLines = 20 * time.Millisecond, 4
	// maxBytes is how much may wait for a log that hangs. Further lines are dropped.
	maxBytes = 256 << 10
)

// A Writer passes lines on in order, one call of Write each. Once one has taken too long, it waits for none until the log has caught up.
type Writer struct {
	out    io.Writer
	onLoss func(lines int)

	mu       sync.Mutex
	queue    []line // of which the first is being written
	bytes    int
	dropped  int
	isBehind bool
	slow     int // lines in a row
}

type line struct {
	text    []byte
	written chan struct{}
}

// New returns a Writer to out. When that has caught up, onLoss is told of the lines that were dropped. It may write.
func New(out io.Writer, onLoss func(lines int)) *Writer { return &Writer{out: out, onLoss: onLoss} }

// Write never fails, since there would be nowhere to say so.
func (w *Writer) Write(text []byte) (int, error) {
	if written := w.add(text); written != nil {
		select {
		case <-written:
		case <-time.After(patience):
			w.mu.Lock()
			defer w.mu.Unlock()
			w.isBehind = len(w.queue) > 0
		}
	}
	return len(text), nil
}

// add returns what to wait for, or nil.
func (w *Writer) add(text []byte) (written <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bytes >= maxBytes {
		w.dropped++
		return nil
	}
	l := line{bytes.Clone(text), make(chan struct{})}
	w.queue, w.bytes = append(w.queue, l), w.bytes+len(text)
	if len(w.queue) == 1 {
		go w.drain(l)
	}
	if w.isBehind || w.slow >= slowLines {
		return nil
	}
	return l.written
}

func (w *Writer) drain(first line) {
	for {
		began := time.Now()
		_, _ = w.out.Write(first.text)
		took := time.Since(began)
		w.mu.Lock()
		if w.slow++; took < slowLine {
			w.slow = 0
		}
		close(first.written)
		if w.queue, w.bytes = w.queue[1:], w.bytes-len(first.text); len(w.queue) == 0 {
			break
		}
		first = w.queue[0]
		w.mu.Unlock()
	}
	dropped := w.dropped
	w.queue, w.dropped, w.isBehind = nil, 0, false
	w.mu.Unlock()
	if dropped > 0 {
		w.onLoss(dropped)
	}
}
