package export

import (
	"context"
	"errors"
	"io"
	"os"

	"kestrelgrid.example/sluice/internal/base/cancelio"
)

// An output is a destination that cannot be renamed or resumed, such as a pipe. The first
// lane writes straight to it, and the others wait in temporary files.
type output struct {
	format format
	out    io.Writer
	device *os.File
	// discards says that order does not matter, as nothing is kept.
	discards bool
	spools   [MaxParallel]*os.File
}

func openOutput(ctx context.Context, job Job, format format) (destination, error) {
	o := &output{format: format, out: job.Stdout, discards: job.Out == os.DevNull || job.Format == "none"}
	if job.Format == "none" {
		o.out = io.Discard
	} else if !job.toStdout() {
		device, err := cancelio.Call(ctx, func() (*os.File, error) { return os.OpenFile(job.Out, os.O_WRONLY, 0) }) // a FIFO waits for its reader
		if err != nil {
			return nil, err
		}
		o.out, o.device = device, device
	}
	if file, ok := o.out.(*os.File); ok {
		o.out = cancelio.Writer(ctx, file)
	}
	return o, nil
}

func (o *output) open(lane int, _ stored) (sink, error) {
	if lane == 0 {
		s := streamSink{o.out}
		return s, s.write(o.format.header)
	}
	if o.discards {
		return streamSink{o.out}, nil
	}
	spool, err := os.CreateTemp("", "sluice-export-")
	if err != nil {
		return nil, err
	}
	o.spools[lane] = spool
	// Without a name, it goes away however the process ends.
	return streamSink{spool}, os.Remove(spool.Name())
}

func (o *output) save(*checkpoint) error { return nil }

func (o *output) earlier() (earlier, error) { return earlier{}, nil }

func (o *output) finish(c *checkpoint) error {
	for _, spool := range o.spools {
		if spool == nil {
			continue
		}
		if _, err := spool.Seek(0, io.SeekStart); err != nil {
			return err
		}
		if _, err := io.Copy(o.out, spool); err != nil {
			return err
		}
	}
	_, err := o.out.Write(o.format.footer(c.trailer()))
	return err
}

func (o *output) close(bool) (err error) {
	for _, file := range append(o.spools[:], o.device) {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
