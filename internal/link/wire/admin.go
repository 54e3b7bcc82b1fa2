package wire

import "kestrelgrid.example/sluice/internal/model/series"

// A PeekRequest asks what a replica holds for one sample.
type PeekRequest struct {
	Key  series.Key `json:"key"`
	Time int64      `json:"time"`
}

// A PeekReply gives the sample's value as IEEE 754 bits, if the replica holds one.
type PeekReply struct {
	Held bool   `json:"held"`
	Bits uint64 `json:"bits"`
}

// An OverrideReply says whether a replica was waiting, and so took the override.
type OverrideReply struct {
	Taken   bool   `json:"taken"`
	Waiting string `json:"waiting,omitempty"`
}
