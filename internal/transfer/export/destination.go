package export

import (
	"os"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A destination is where a job's lanes write, and where their outputs become one.
type destination interface {
	// open returns a lane's sink, which goes on after what was stored.
	open(lane int, was stored) (sink, error)
	save(*checkpoint) error
	// earlier describes the output that finish would replace.
	earlier() (earlier, error)
	// finish joins the lanes, once all are done.
	finish(*checkpoint) error
	// close frees the destination. With keep, it leaves what a later run can go on from.
	close(keep bool) error
}

// earlier is what is known of an output that has a job's final name. It is zero if there is none.
type earlier struct {
	manifest   *files.Manifest // nil if there is none that can be read
	unreadable error           // why not, if there is one
	holdsData  bool
	// These come with a manifest. has reports whether one of its files is there, and
	// isUnsettled that some run has left work that only a run which takes the place can clear away.
	has         func(table.File) bool
	isUnsettled bool
}

func earlierOf(manifest *files.Manifest) earlier {
	return earlier{manifest: manifest, holdsData: manifest.Trailer.Samples > 0}
}

// streams reports whether the output is standard output, a pipe or a device.
func (j Job) streams() bool {
	if j.toStdout() {
		return true
	}
	info, err := os.Stat(j.Out)
	return err == nil && !info.Mode().IsRegular() && !info.IsDir()
}

func (j Job) toBucket() bool { return s3.IsURL(j.Out) }

func (j Job) toStdout() bool { return j.Out == "" || j.Out == "-" || j.Out == "/dev/stdout" }
