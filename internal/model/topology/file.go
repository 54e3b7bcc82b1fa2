package topology

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/google/renameio/v2"
	"github.com/prometheus/common/model"

	"kestrelgrid.example/sluice/internal/base/timing"
)

// FileVersion is the version of the topology file's format.
const FileVersion = 1

// file is a Topology as it is written down.
type file struct {
	Version    int            `json:"version"`
	Cluster    string         `json:"cluster"`
	Shards     int            `json:"shards"`
	Synthetic  Synthetic      `json:"synthetic,omitzero"`
	Retention  retention      `json:"retention,omitzero"`
	Lookback   model.Duration `json:"lookback,omitempty"`
	HealAfter  model.Duration `json:"heal_after,omitempty"`
	ShardBy    string         `json:"shard_by,omitempty"`
	Colocate   []string       `json:"colocate,omitempty"`
	ExportTo   []string       `json:"export_to,omitempty"`
	Archive    Archive        `json:"archive,omitzero"`
	Copy       string         `json:"copy,omitempty"`
	NoRacks    bool           `json:"no_racks,omitempty"`
	Sites      Sites          `json:"sites,omitempty"`
	Notaries   bool           `json:"notaries,omitempty"`
	HoldRepair bool           `json:"hold_repair,omitempty"` // ignored; files of the first release may have it
	Nodes      []*Node        `json:"nodes,omitempty"`
}

// Load reads and checks a topology file.
func Load(path string) (*Topology, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the topology: %w", err)
	}
	t, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("topology %s: %w", path, err)
	}
	return t, nil
}

// Parse decodes and checks the text of a topology file.
func Parse(text []byte) (*Topology, error) {
	var f file
	dec := json.NewDecoder(bytes.NewReader(text))
	dec.DisallowUnknownFields()
	err := dec.Decode(&f)
	switch {
	case f.Version != FileVersion && (err == nil || f.Version != 0):
		// Another version's unknown fields are a symptom, so this comes first.
		return nil, fmt.Errorf(`"version" is %d, but this build of sluice reads version %d`, f.Version, FileVersion)
	case errors.Is(err, io.EOF):
		return nil, errors.New("the file is empty")
	case err != nil:
		return nil, withLine(err, text)
	case len(bytes.TrimSpace(text[dec.InputOffset():])) > 0:
		return nil, errors.New("text follows the closing brace")
	}
	t := &Topology{
		Cluster: f.Cluster, Shards: f.Shards, Synthetic: f.Synthetic,
		Retention: time.Duration(f.Retention.Keep), Lookback: time.Duration(f.Lookback), HealAfter: time.Duration(f.HealAfter),
		ShardBy: f.ShardBy, Colocate: f.Colocate, ExportTo: f.ExportTo, Archive: f.Archive, Copy: f.Copy,
		NoRacks: f.NoRacks, Sites: f.Sites, Notaries: f.Notaries, Nodes: f.Nodes,
	}
	if err := t.Validate(); err != nil {
		return nil, err
	}
	if len(t.Sites) > 0 {
		t.inheritRacks()
	}
	t.index()
	return t, nil
}

func withLine(err error, text []byte) error {
	var offset int64
	if e, ok := errors.AsType[*json.SyntaxError](err); ok {
		offset = e.Offset
	} else if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		offset = e.Offset
	} else {
		return err
	}
	return fmt.Errorf("line %d: %w", 1+bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n")), err)
}

// Format checks t and returns the text of its file, with a line for each node.
func (t *Topology) Format() ([]byte, error) {
	if err := t.Validate(); err != nil {
		return nil, err
	}
	head, err := json.MarshalIndent(file{
		Version: FileVersion, Cluster: t.Cluster, Shards: t.Shards, Synthetic: t.Synthetic,
		Retention: retention{timing.Keep(t.Retention)}, Lookback: model.Duration(t.Lookback), HealAfter: model.Duration(t.HealAfter),
		ShardBy: t.ShardBy, Colocate: t.Colocate, ExportTo: t.ExportTo, Archive: t.Archive, Copy: t.Copy,
		NoRacks: t.NoRacks, Sites: t.Sites, Notaries: t.Notaries,
	}, "", "  ")
	if err != nil {
		return nil, err
	}
	lines := make([][]byte, len(t.Nodes))
	for i, n := range t.Nodes {
		if lines[i], err = json.Marshal(n); err != nil {
			return nil, err
		}
	}
	return fmt.Appendf(nil, "%s,\n  \"nodes\": [\n    %s\n  ]\n}\n",
		bytes.TrimSuffix(head, []byte("\n}")), bytes.Join(lines, []byte(",\n    "))), nil
}

// Save checks t and replaces the file at path atomically.
func (t *Topology) Save(path string) error {
	text, err := t.Format()
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, text, 0o644)
}

// A retention names itself in its errors, which encoding/json does not.
type retention struct{ timing.Keep }

func (r *retention) UnmarshalText(text []byte) error {
	if err := r.Set(string(text)); err != nil {
		return fmt.Errorf(`"retention" is %.64s, but must be a time of at least 1d: %w`, text, err)
	}
	return nil
}
