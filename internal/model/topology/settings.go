package topology

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/selector"
)

// maxColocateBytes bounds the selectors that every storage node keeps compiled.
const maxColocateBytes = 16 << 10

// ValidateSettings checks ShardBy, Colocate, ExportTo, Archive and the names of the Sites, which needs no nodes.
func (t *Topology) ValidateSettings() error {
	switch {
	case !utf8.ValidString(t.ShardBy) || strings.TrimSpace(t.ShardBy) != t.ShardBy ||
		strings.ContainsAny(t.ShardBy, `,={}"`):
		return fmt.Errorf(`"shard_by" is %q, but must be the name of one label, such as device`, t.ShardBy)
	case t.ShardBy != "" && t.Synthetic.Series > 0:
		return errors.New(`"shard_by" cannot go with generated series, which no label places`)
	}
	if size := len(strings.Join(t.Colocate, "")); size > maxColocateBytes {
		return fmt.Errorf(`the selectors of "colocate" have %d bytes, but may have %d`, size, maxColocateBytes)
	}
	if _, err := selector.Unlimited().Parse(t.Colocate...); err != nil {
		return fmt.Errorf(`"colocate": %w`, err)
	}
	if i := slices.IndexFunc(t.ExportTo, isBadExportAddress); i >= 0 {
		// The address is not quoted, since it may hold a password or a signature.
		return fmt.Errorf(`address number %d of "export_to" must be an http or https URL with no user, query or `+
			`fragment, such as https://s3.example.net/lake/ for s3://lake`, i+1)
	}
	if t.Notaries && len(t.Sites) == 0 {
		return errors.New(`"notaries" needs "sites"`)
	}
	return cmp.Or(t.Sites.Validate(), t.Archive.validate())
}

// NotSet is the value of a shared setting that a file lacks.
const NotSet = "not set"

// SharedSettings returns as text, by their names in the file, the settings that all nodes should share,
// though they may differ during a rolling restart.
func (t *Topology) SharedSettings() map[string]string {
	duration := func(d time.Duration) string {
		if d == 0 {
			return NotSet
		}
		return model.Duration(d).String()
	}
	archive := NotSet
	if t.Archive.IsOn() {
		archive = fmt.Sprintf("%s after %s for %s", t.Archive.Location(), model.Duration(t.Archive.LocalTime()), t.ArchiveHolder())
	}
	settings := map[string]string{
		"retention": duration(t.Retention), "lookback": duration(t.Lookback), "archive": archive,
		"export_to": cmp.Or(strings.Join(slices.Sorted(slices.Values(t.ExportTo)), " "), NotSet),
	}
	if t.File().Notaries {
		settings["notaries"] = "true"
	}
	if sites := t.File().Sites; len(sites) > 0 {
		settings["sites"] = strings.Join(sites, ",")
	}
	return settings
}

// DailyJobs returns the jobs that storage keeps excerpts for, the one with the best claim first.
// Colocate counts as one that recurs, and has never been Heard.
func (t *Topology) DailyJobs(now time.Time) []daily.Job {
	jobs := daily.Served(t.layout.DailyJobs, now)
	selectors, _ := selector.Unlimited().Parse(t.Colocate...) // the topology is valid
	if len(selectors) == 0 {
		return jobs
	}
	firstOnTrial := slices.IndexFunc(append(jobs, daily.Job{}), func(j daily.Job) bool { return !j.Recurs })
	return slices.Insert(jobs, firstOnTrial, daily.Job{Read: daily.Read{Selectors: selectors}, Days: daily.MaxDays, Recurs: true})
}

func isBadExportAddress(address string) bool {
	u, err := url.Parse(address)
	return err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" ||
		u.User != nil || strings.ContainsAny(address, "?#")
}
