package result

import (
	"cmp"

	"kestrelgrid.example/sluice/internal/model/stream"
)

// TallyPath takes an export's parameters, and answers with a TallyAnswer.
const TallyPath = "/api/v1/export/tally"

// An Input stands for all that an export is made from. Two exports of one query with equal Inputs are equal.
type Input struct {
	// Tally is of the written samples that it reads, look-back included.
	stream.Tally
	// Generator names the settings of the cluster's generated series, if it has any.
	Generator string `json:"generator,omitempty"`
	// Engine is the promql.Edition that computes its steps, if it has any. Release cbf88cf3 has the first, and names none.
	Engine int `json:"engine,omitempty"`
}

// A TallyAnswer says what an export would be made from now.
type TallyAnswer struct {
	// Input is nil if some shard's replicas have not confirmed each other's tallies.
	Input *Input `json:"input"`
	// Edits changes with each deletion and replacement on the shards that were asked.
	Edits uint64 `json:"edits,string"`
	// Warnings name the overrides that the export would.
	Warnings []string `json:"warnings,omitempty"`
}

// InputUntil returns the input of all that was read between a and a later answer, or nil if that is unknown.
// Writes only add samples, so without an edit, what is the same at both ends was so throughout.
func (a TallyAnswer) InputUntil(later TallyAnswer) *Input {
	if !later.Is(a.Input) || a.Edits != later.Edits {
		return nil
	}
	return a.Input
}

// Is reports whether both inputs are known, and the same.
func (a TallyAnswer) Is(input *Input) bool {
	return a.Input != nil && input != nil && a.Input.Tally == input.Tally && a.Input.Generator == input.Generator &&
		cmp.Or(a.Input.Engine, 1) == cmp.Or(input.Engine, 1)
}
