package topology

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/base/s3"
)

// DefaultKeepLocal covers the nights that are exported again for late readings.
const DefaultKeepLocal = "14d"

// Archive says where old days lie. The zero value keeps all on the disks.
type Archive struct {
	// URL is the place of the cluster's backups.
	URL string `json:"url"`
	// KeepLocal is how long after its end a day stays on the disks.
	KeepLocal string `json:"keep_local,omitempty"`
	// Holder, if set, takes the place of the cluster's id where the backups record who reads them.
	Holder string `json:"holder,omitempty"`
}

// IsOn reports whether there is an archive.
func (a Archive) IsOn() bool { return a.URL != "" }

// Location parses the URL of a valid archive.
func (a Archive) Location() s3.Location {
	location, _ := s3.Parse(a.URL)
	return location
}

// LocalTime returns the KeepLocal of a valid archive.
func (a Archive) LocalTime() time.Duration {
	d, _ := model.ParseDuration(cmp.Or(a.KeepLocal, DefaultKeepLocal))
	return time.Duration(d)
}

// ArchiveHolder returns the name under which the backups keep what the cluster reads.
func (t *Topology) ArchiveHolder() string {
	return strings.TrimSuffix(cmp.Or(t.Archive.Holder, t.Cluster)+"-"+t.Copy, "-")
}

func (a Archive) validate() error {
	if a == (Archive{}) {
		return nil
	}
	if a.URL == "" {
		return errors.New(`--keep-local needs --archive, which is "url" in the topology's "archive"`)
	}
	if _, err := s3.Parse(a.URL); err != nil { // it is not quoted, since it may hold a password
		return errors.New("the archive must be of the form s3://BUCKET/PREFIX")
	}
	if _, err := model.ParseDuration(cmp.Or(a.KeepLocal, DefaultKeepLocal)); err != nil {
		return fmt.Errorf("the time to keep days local is %q, but must be a duration such as 14d", a.KeepLocal)
	}
	return nil
}
