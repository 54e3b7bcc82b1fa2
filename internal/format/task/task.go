// Package task defines what the driver of an in-cluster export and its workers say to each other.
//
// The driver reaches every worker through a root, which keeps no state. One request runs a task,
// and lasts as long as it does, so the task ends when the driver hangs up. Beside that the driver
// polls: it learns of the progress and of parts that are ready, and brings their signatures.
//
// For example, the driver sends a [Task] for the keys up to some border. A [Poll] then learns that the first part is
// ready, and the next Poll brings its signature. The worker uploads the part, and the task's request ends with an
// [Outcome].
package task

import (
	"net/url"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
)

// Each path takes a form with a message in JSON, and answers in JSON.
const (
	WorkersPath = "/api/v1/export/workers"   // Search → Workers
	RunPath     = "/api/v1/export/task"      // Task → Outcome
	PollPath    = "/api/v1/export/task/poll" // Poll → Status
)

// The form's fields.
const (
	MessageField = "message"
	ServerField  = "server" // the name of the worker that the message is for
)

// PollWait is the longest that a worker holds a Poll back while no part waits for its signature.
const PollWait = 250 * time.Millisecond

// HeartbeatInterval is that of a root's answers to a Task and a Poll. A poll that is on time needs none, and each
// wakes the driver. Two of them still fit in the second within which a proxy must notice that the driver is gone.
const HeartbeatInterval = PollWait + 50*time.Millisecond

// A Search asks which servers can write a job's files.
type Search struct {
	// Address is the URL of one such file.
	Address string `json:"address"`
}

// Workers lists servers that have just answered, the most suitable first.
type Workers struct {
	Cluster string   `json:"cluster"`
	Workers []Worker `json:"workers"`
	// OtherSites lists the servers that could take over if the site of the Workers is lost. They have not been asked.
	OtherSites []Worker `json:"other_sites,omitempty"`
}

// A Worker is a query server that takes tasks.
type Worker struct {
	Name    string `json:"name"`
	Machine string `json:"machine"`
	Site    string `json:"site,omitempty"`
	// Cores is how many of MachineCores the server may use.
	Cores        int `json:"cores"`
	MachineCores int `json:"machine_cores"`
	// Standby says that the server also takes writes or small queries, and should get a task only while the others are lost.
	Standby bool `json:"standby,omitempty"`
}

// Cores is about how many of a machine's cores one task of an export keeps busy, with its scans on the storage nodes there.
// One goroutine merges for it, and does a tenth of its worker's work.
const Cores = 16

// A Task is to write the start of a range of keys as one Parquet file. That is usually all of the range.
type Task struct {
	// Job is the id by which operators see and cancel the export, and Name tells them which task this is.
	Job  string `json:"job"`
	Name string `json:"name"`
	// ID is known only to the driver, and is new for each attempt.
	ID string `json:"id"`
	// Parameters are those of /api/v1/export.
	Parameters url.Values `json:"parameters"`
	// ShardCount is result.ShardCountHeader.
	ShardCount string `json:"shard_count,omitempty"`
	// State sums up what earlier files hold of the range.
	State        result.State `json:"state"`
	LabelColumns []string     `json:"label_columns,omitempty"`
	PlainValues  bool         `json:"plain_values,omitempty"`
	Layout       table.Layout `json:"layout,omitzero"`
	// Trailers says that the store checks a CRC after each part. A worker that does not know the field sends MD5s.
	Trailers bool `json:"trailers,omitempty"`
	// List asks for the file's series as blocks of a series file, which polls fetch. A worker may leave that out.
	List bool `json:"list,omitempty"`
	// Day, if set, takes the place of the fields that describe Parquet.
	Day *Day `json:"day,omitempty"`
	// Patience is how long the worker tries a store that fails.
	Patience time.Duration `json:"patience"`
	// Watched lets the worker end the task, with the reason fault.CallerPaused, if the root or the driver falls silent.
	Watched bool `json:"watched,omitempty"`
	// Token names the driver's. The root sets it.
	Token string `json:"token,omitempty"`
	// Scope has the selectors of the series that the driver may read, if not all. The root sets it.
	Scope []string `json:"scope,omitempty"`
}

// An Outcome describes a file whose parts are all stored. Only the driver can make an object of them.
type Outcome struct {
	// File has no name. If it has no rows either, nothing was stored.
	File  table.File `json:"file"`
	Parts []s3.Part  `json:"parts"`
	// State is the task's, with the file added. Done says that the range ends there.
	State result.State `json:"state"`
	Done  bool         `json:"done"`
	// BetweenSeries says that the file is known to end with a whole series.
	BetweenSeries bool `json:"between_series,omitempty"`
	// Columns has a bit for each label column that has a value.
	Columns  uint64   `json:"columns"`
	Warnings []string `json:"warnings,omitempty"`
	// Day is all that a task with a Day has beside its Parts.
	Day DayOutcome `json:"day,omitzero"`
	// ZoneDigest is that of the calendar which the task has followed, if any.
	ZoneDigest string `json:"tz_digest,omitempty"`
}

// A Poll brings a task the signatures of parts.
type Poll struct {
	ID string `json:"id"`
	// Signed has the URLs of parts with an MD5, by their numbers. Trailed is for the others.
	Signed  map[int32]string `json:"signed,omitempty"`
	Trailed []s3.Signature   `json:"trailed,omitempty"`
	// Unwatch takes the task's Watched back, since silence has proved to be no sign of a frozen root or driver.
	Unwatch bool `json:"unwatch,omitempty"`
	// Sources, if set, replaces those of the task's Day.
	Sources []string `json:"sources,omitempty"`
	// ListBytes is how much of the list of series the driver has.
	ListBytes int `json:"list_bytes,omitempty"`
	// Echo repeats the Challenge of the last Status.
	Echo string `json:"echo,omitempty"`
}

// Add puts a signature into p.
func (p *Poll) Add(s s3.Signature) {
	if s.Part.MD5 == "" {
		p.Trailed = append(p.Trailed, s)
		return
	}
	if p.Signed == nil {
		p.Signed = make(map[int32]string)
	}
	p.Signed[s.Part.Number] = s.URL
}

// Signature returns a part's signature, if p has it.
func (p Poll) Signature(part s3.Digest) (_ s3.Signature, ok bool) {
	if i := slices.IndexFunc(p.Trailed, func(s s3.Signature) bool { return s.Part == part }); i >= 0 {
		return p.Trailed[i], true
	}
	url, ok := p.Signed[part.Number]
	return s3.Signature{Part: part, URL: url}, ok && part.MD5 != ""
}

// Written counts what a task has put into its file.
type Written struct {
	Series  int64 `json:"series"`
	Samples int64 `json:"samples"`
	Bytes   int64 `json:"bytes"`
}

// A Status is zero for a task that has not begun, or has ended.
type Status struct {
	Written
	// Ending says that the task has received nearly all of its range.
	Ending bool `json:"ending,omitempty"`
	// Unsigned lists all parts that want a signature, so a Status may be lost.
	Unsigned []s3.Digest `json:"unsigned,omitempty"`
	// List is some of the list of series, from the poll's ListBytes on.
	List []byte `json:"list,omitempty"`
	// Challenge is a random text for the next Poll to echo. That shows that the driver still waited when the text was drawn.
	Challenge string `json:"challenge,omitempty"`
}
