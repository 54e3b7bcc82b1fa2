package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/keyring"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

// tokensNote is the file in which a storage node keeps savedTokens.
const tokensNote = "tokens"

// savedTokens are for a map that has lost them. They never let a request in by themselves.
type savedTokens struct {
	Cluster string
	Tokens  token.Set
}

// reloadCredentials follows cfg.Reload until ctx ends.
func reloadCredentials(ctx context.Context, cfg Config, folder *auth.Folder) {
	for {
		select {
		case <-cfg.Reload:
		case <-ctx.Done():
			return
		}
		if folder == nil {
			cfg.Log.Info("SIGHUP changes nothing on a node without credentials")
		} else if err := folder.Reload(); err != nil {
			cfg.Log.Error("the credentials cannot be reloaded, so the old ones stay", "error", err)
		} else {
			cfg.Log.Info("the credentials are reloaded", "expiry", folder.Current().Expiry())
		}
	}
}

// recheckLinks holds the open links to the credentials of each reload, until ctx ends.
func (n *node) recheckLinks(ctx context.Context, folder *auth.Folder) {
	for own := folder.Current().Certificate(); ; {
		select {
		case <-folder.Reloaded():
		case <-ctx.Done():
			return
		}
		before := own
		own = folder.Current().Certificate()
		n.network.Recheck(!own.Equal(before))
	}
}

// recallTokens returns a registry with what the node has saved, which saves what it learns.
func (n *node) recallTokens(revocations auth.Revocations) *token.Registry {
	tokens, hasDisk := token.NewRegistry(), n.Self.Role == topology.Storage
	revoked, err := revocations.Read()
	if err != nil {
		n.Log.Warn("not all revocations beside the credentials can be read", "error", err)
	}
	tokens.Unite(revoked)
	keepRevocations := func(set token.Set) {
		if err := revocations.Keep(set); err != nil {
			n.Log.Warn("revocations cannot be kept beside the credentials, so a return to copies of all disks would undo them", "error", err)
		}
	}
	if hasDisk {
		if saved := datadir.ReadNote[savedTokens](n.dataDir(), tokensNote); saved.Cluster == n.Topology.Cluster {
			tokens.Unite(saved.Tokens)
			keepRevocations(saved.Tokens)
		}
	}
	tokens.Save = func(set token.Set) {
		if keepRevocations(set); !hasDisk {
			return
		}
		if err := n.dataDir().SaveNote(tokensNote, savedTokens{n.Topology.Cluster, set}); err != nil {
			n.Log.Warn("the copy of the tokens cannot be saved", "error", err)
		}
	}
	return tokens
}

// guardWith has the node demand tokens and certificates.
func (n *node) guardWith(folder *auth.Folder) {
	tokens := n.recallTokens(folder.Revocations())
	n.keyring = keyring.New(tokens)
	n.guard.Credentials, n.guard.Tokens, n.guard.CheckNamed = folder, tokens, n.keyring.Check
	n.metrics.MustRegister(newTokenMetrics(tokens))
	n.gauge("certificate_expiry_timestamp_seconds", "When this node's certificate, or its authority, expires.",
		func() int64 { return folder.Current().Expiry().Unix() })
}

// followTokens lets the node check named tokens, until ctx ends.
func (n *node) followTokens(ctx context.Context, p *placer.Placer) {
	if n.keyring != nil {
		n.keyring.Run(ctx, p.NewTokenReader().Read)
	}
}

// tokenLabel has the name of a token. A scrape that may not read sees its ID there.
const tokenLabel = "token"

func newTokenMetrics(tokens *token.Registry) prometheus.Collector {
	describe := func(name, help string) *prometheus.Desc {
		return prometheus.NewDesc("sluice_token_"+name, help, []string{tokenLabel}, nil)
	}
	var (
		exports        = describe("exports_total", "Requests for exports, and for tasks of in-cluster exports.")
		edits          = describe("edits_total", "Requests that replace or delete samples.")
		newSeries      = describe("new_series_total", "Series that the token has begun.")
		refusedSeries  = describe("refused_series_total", "New series that its limit has kept out, once for each request.")
		refusedExports = describe("refused_exports_total", "Large queries that its limit has kept out.")
		atLimit        = describe("at_series_limit", "1 while the token may begin no series through this server.")
	)
	return prometheus.CollectorFunc(func(ch chan<- prometheus.Metric) {
		for _, u := range tokens.Usage() {
			for desc, count := range map[*prometheus.Desc]int64{
				exports: u.Exports, edits: u.Edits, newSeries: u.NewSeries, refusedSeries: u.RefusedSeries, refusedExports: u.RefusedExports,
			} {
				ch <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(count), u.Name)
			}
			var value float64
			if u.IsAtLimit {
				value = 1
			}
			ch <- prometheus.MustNewConstMetric(atLimit, prometheus.GaugeValue, value, u.Name)
		}
	})
}
