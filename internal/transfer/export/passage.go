package export

import (
	"errors"
	"io"
	"os"
)

// A destination is where a job's lanes write, and where their outputs become one.
type destination interface {
	// open returns a lane's sink, which goes on after what was stored.
	open(lane int, was stored) (sink, error)
	save(*checkpoint) error
	// finish joins the lanes, once all are done.
	finish(*checkpoint) error
	close(*checkpoint) error
}

// streams reports whether the output is standard output, a pipe or a device.
func (j Job) streams() bool {
	if j.toStdout() {
		return true
	}
	info, err := os.Stat(j.Out)
	return err == nil && !info.Mode().IsRegular() && !info.IsDir()
}

func (j Job) toStdout() bool { return j.Out == "" || j.Out == "-" || j.Out == "/dev/stdout" }

// A passage is a destination that cannot be renamed or gone on from. The first
// lane writes straight to it, and the others wait in temporary files.
type passage struct {
	format format
	out    io.Writer
	device *os.File
	// discards says that order does not matter, as nothing is kept.
	discards bool
	spools   [MaxParallel]*os.File
}

func openPassage(job Job, format format) (destination, error) {
	p := &passage{format: format, out: job.Stdout, discards: job.Out == os.DevNull || job.Format == "none"}
	if job.Format == "none" {
		p.out = io.Discard
	} else if !job.toStdout() {
		device, err := os.OpenFile(job.Out, os.O_WRONLY, 0)
		if err != nil {
			return nil, err
		}
		p.out, p.device = device, device
	}
	return p, nil
}

func (p *passage) open(lane int, _ stored) (sink, error) {
	if lane == 0 {
		s := streamSink{p.out}
		return s, s.write(p.format.header)
	}
	if p.discards {
		return streamSink{p.out}, nil
	}
	spool, err := os.CreateTemp("", "sluice-export-")
	if err != nil {
		return nil, err
	}
	p.spools[lane] = spool
	// Without a name, it goes away however the process ends.
	return streamSink{spool}, os.Remove(spool.Name())
}

func (p *passage) save(*checkpoint) error { return nil }

func (p *passage) finish(c *checkpoint) error {
	for _, spool := range p.spools {
		if spool == nil {
			continue
		}
		if _, err := spool.Seek(0, io.SeekStart); err != nil {
			return err
		}
		if _, err := io.Copy(p.out, spool); err != nil {
			return err
		}
	}
	_, err := p.out.Write(p.format.footer(c.trailer()))
	return err
}

func (p *passage) close(*checkpoint) (err error) {
	for _, file := range append(p.spools[:], p.device) {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
