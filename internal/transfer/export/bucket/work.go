package bucket

import (
	"context"
	"encoding/json"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
)

// SaveInterval follows Cloudflare's R2, which allows a key one write a second. A versioned bucket keeps each, too.
const SaveInterval = time.Second

// Work is what a run leaves for a later one to go on from. The zero value is none.
type Work struct {
	// Checkpoint is the job's own account of it.
	Checkpoint json.RawMessage `json:"checkpoint,omitempty"`
	// Uploads are those that it counts on, without their parts.
	Uploads []s3.Upload `json:"uploads,omitempty"`
	// Saved is when it last grew.
	Saved time.Time `json:"saved,omitzero"`
}

// NewWork returns work that has just grown.
func NewWork(checkpoint any, uploads []s3.Upload) (w Work, err error) {
	for _, u := range uploads {
		w.Uploads = append(w.Uploads, s3.Upload{Key: u.Key, ID: u.ID})
	}
	w.Saved = time.Now().UTC()
	w.Checkpoint, err = json.Marshal(checkpoint)
	return w, err
}

// Start records the work that the run goes on from, and aborts all other uploads to the place.
func (p *Place) Start(ctx context.Context, resumed Work) error {
	defer p.lock()()
	return p.keepOnly(ctx, resumed)
}

// keepOnly lists the uploads before it writes the record. So if that succeeds, none of them is a successor's.
func (p *Place) keepOnly(ctx context.Context, w Work) error {
	listed, err := p.listUploads(ctx)
	if err != nil {
		return err
	}
	changed := p.owner.unwritten || p.owner.record.Checkpoint != nil || w.Checkpoint != nil
	p.owner.record.Work = w
	unneeded := p.unneeded(listed)
	if !changed && len(unneeded) == 0 {
		return nil
	}
	if err := p.owner.write(ctx); err != nil {
		return err
	}
	return p.abort(ctx, unneeded)
}

// Save records w before it returns.
func (p *Place) Save(ctx context.Context, w Work) error {
	defer p.lock()()
	p.owner.record.Work = w
	return p.save(ctx)
}

// SaveSoon records w, or later work, within SaveInterval. Close records it too.
func (p *Place) SaveSoon(ctx context.Context, w Work) error {
	defer p.lock()()
	p.owner.record.Work, p.owner.unwritten = w, true
	wait := SaveInterval - time.Since(p.lastSave)
	if wait <= 0 {
		return p.save(ctx)
	}
	if p.laterSave == nil {
		p.laterSave = time.AfterFunc(wait, func() {
			defer p.lock()()
			if p.laterSave = nil; p.owner.unwritten {
				_ = p.save(ctx) // the next save is then made at once, and reports the cause
			}
		})
	}
	return nil
}

func (p *Place) save(ctx context.Context) error {
	err := p.owner.write(ctx)
	if err == nil {
		p.lastSave = time.Now()
	}
	return err
}
