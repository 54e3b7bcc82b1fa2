package result

import "github.com/prometheus/common/model"

// FlagsPath is where a server answers with its Flags, in Prometheus's envelope.
const FlagsPath = "/api/v1/status/flags"

// Flags are the cluster's settings that Prometheus has too, under its names.
type Flags struct {
	Lookback model.Duration `json:"query.lookback-delta"`
}
