package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/keyring"
)

// The routes for named tokens. Each may be repeated, and none is sent a secret.
const (
	AddTokenPath    = "/api/v1/admin/tokens/add"    // token.Token → nothing
	LimitTokenPath  = "/api/v1/admin/tokens/limit"  // TokenLimits → nothing
	RevokeTokenPath = "/api/v1/admin/tokens/revoke" // Revocation → Unconfirmed
	ListTokensPath  = "/api/v1/admin/tokens/list"   // nothing → []ListedToken, those in use and without their hashes
)

// A ListedToken is a token without its hash.
type ListedToken struct {
	token.Token
	// Match has the selectors to which its Rights are limited, if they are.
	Match []string `json:"match,omitempty"`
	// ID stands for its name in the metrics that a stranger sees.
	ID string `json:"id,omitempty"`
}

// TokenLimits changes the limits that are set.
type TokenLimits struct {
	Name         string `json:"name"`
	MaxNewSeries *int64 `json:"max_new_series,omitempty"`
	MaxExports   *int64 `json:"max_exports,omitempty"`
}

// A Revocation names a token.
type Revocation struct {
	Name string `json:"name"`
}

// Unconfirmed has a line for each node that may take a revoked token, for up to keyring.Lease, or still run a change of it,
// and for each shard that may yet save one.
type Unconfirmed struct {
	Nodes []string `json:"unconfirmed"`
}

var errNoCredentials = fault.New(fault.BadRequest,
	"this cluster runs without credentials, so it checks no token; make them with `sluice certs` or `sluice up --secure`")

func unknownToken(name string) error {
	if token.IsNamed(name) {
		return fault.New(fault.BadRequest, "give the token's name, and not its secret; `sluice token list` has the names")
	}
	return fault.New(fault.BadRequest, "the cluster has no token %.80q; `sluice token list` has the names", name)
}

// changeTokens records a change in the map, and tells every node. It returns why some could not be told.
func (cfg Config) changeTokens(ctx context.Context, d *delivery, name string,
	change func(token.Set) (token.Set, error),
) (untold map[string]error, _ error) {
	if cfg.Placer.Tokens == nil {
		return nil, errNoCredentials
	}
	t, err := cfg.give(ctx, d, aboutToken(name), func(_ *topology.Topology, m *clustermap.Map) (err error) {
		if sender, _ := m.Tokens.Find(token.SenderOf(ctx).Hash()); sender.IsRevoked() { // though this server may not have heard
			return sender.Refusal()
		}
		m.Tokens, err = change(m.Tokens)
		return err
	})
	if err != nil {
		return nil, err
	}
	servers, storage := byRole(t)
	return cfg.Placer.ShareTokens(context.WithoutCancel(ctx), append(servers, storage...)), nil
}

func byRole(t *topology.Topology) (servers, storage []*topology.Node) {
	for _, n := range t.Nodes {
		if n.Role == topology.Storage {
			storage = append(storage, n)
		} else {
			servers = append(servers, n)
		}
	}
	return servers, storage
}

func (cfg Config) addToken(ctx context.Context, d *delivery, t token.Token) (none struct{}, err error) {
	t.Revision, t.Added, t.Revoked = 0, time.Now().UTC().Truncate(time.Second), time.Time{}
	t.Rights = slices.Compact(slices.Sorted(slices.Values(t.Rights)))
	if err := t.Validate(); err != nil {
		return none, err
	}
	if _, err = cfg.changeTokens(ctx, d, t.Name, func(s token.Set) (token.Set, error) { return s.Add(t) }); err == nil {
		_, match := t.Rights.Split()
		cfg.Log.Info("an operator has added a token", "token", token.NameOf(ctx), "name", t.Name, "rights", t.Rights.String(), "match", match,
			"max_new_series", t.MaxNewSeries, "max_exports", t.MaxExports)
	}
	return none, err
}

func (cfg Config) limitToken(ctx context.Context, d *delivery, req TokenLimits) (none struct{}, err error) {
	var t token.Token
	_, err = cfg.changeTokens(ctx, d, req.Name, func(s token.Set) (token.Set, error) {
		named := s.Named(req.Name).Active()
		if len(named) == 0 {
			return s, unknownToken(req.Name)
		}
		t = named[0]
		t.MaxNewSeries, t.MaxExports = *cmp.Or(req.MaxNewSeries, &t.MaxNewSeries), *cmp.Or(req.MaxExports, &t.MaxExports)
		t.Revision++
		return s.Union(token.Set{t}), t.Validate()
	})
	if err == nil {
		cfg.Log.Info("an operator has changed a token's limits", "token", token.NameOf(ctx), "name", t.Name,
			"max_new_series", t.MaxNewSeries, "max_exports", t.MaxExports)
	}
	return none, err
}

func (cfg Config) revokeToken(ctx context.Context, d *delivery, req Revocation) (u Unconfirmed, _ error) {
	var named token.Set
	untold, err := cfg.changeTokens(ctx, d, req.Name, func(s token.Set) (token.Set, error) {
		if named = s.Named(req.Name); len(named) == 0 {
			return s, unknownToken(req.Name)
		}
		revoked := named.Active()
		for i := range revoked {
			revoked[i].Revoked = time.Now().UTC().Truncate(time.Second)
		}
		return s.Union(revoked), nil
	})
	if err != nil {
		return u, err
	}
	cfg.Log.Warn("an operator has revoked a token", "token", token.NameOf(ctx), "name", req.Name)
	takers, storage := byRole(cfg.Topology.Snapshot())
	if slices.ContainsFunc(named, func(t token.Token) bool { return t.Rights.Allow(token.Admin) }) { // it can profile them
		takers = append(takers, storage...)
	}
	timing.Sleep(ctx, keyring.Fresh) // for a root that has been added since this server started
	told := slices.DeleteFunc(slices.Clone(takers), func(n *topology.Node) bool { return untold[n.Name] != nil })
	busy, isAnyPortClosed := cfg.Placer.AwaitChanges(ctx, told, named), false
	for _, n := range takers {
		if err := cmp.Or(untold[n.Name], busy[n.Name]); fault.ReasonOf(err) == fault.NotRunning {
			isAnyPortClosed = true
		} else if err != nil {
			u.Nodes = append(u.Nodes, fmt.Sprintf("%s (%v)", n.Name, err))
		}
	}
	// A node that is down asks the map as it starts. But a firewall can close the port of one that runs on its lease.
	if len(u.Nodes) == 0 && (isAnyPortClosed || cfg.hasUnlistedNode(ctx)) {
		timing.Sleep(ctx, keyring.Lease)
	}
	if slices.ContainsFunc(named, func(t token.Token) bool { return t.Rights.Allow(token.Write) || t.Rights.Allow(token.Correct) }) {
		idle := slices.DeleteFunc(told, func(n *topology.Node) bool { return n.Role == topology.Storage || busy[n.Name] != nil })
		u.Nodes = append(u.Nodes, cfg.undecidedShards(ctx, idle)...)
	}
	return u, ctx.Err()
}

// hasUnlistedNode reports whether some node knows of a root that is only in its own topology file, and so was not told.
func (cfg Config) hasUnlistedNode(ctx context.Context) bool {
	listed := make(map[string]bool)
	for _, n := range cfg.Topology.Snapshot().Nodes {
		listed[n.Name] = true
	}
	return slices.ContainsFunc(cfg.Gather(ctx).Nodes, func(n status.Node) bool { return !listed[n.Name] })
}

// undecidedShards has a line for each shard that may yet save a write whose request has ended on one of the servers.
func (cfg Config) undecidedShards(ctx context.Context, servers []*topology.Node) []string {
	lines := make([][]string, len(servers))
	var calls sync.WaitGroup
	for i, server := range servers {
		calls.Go(func() {
			shards, err := cfg.Undecided(ctx, server)
			if err != nil {
				lines[i] = append(lines[i], fmt.Sprintf("%s (%v)", server.Name, err))
			}
			for _, shard := range shards {
				lines[i] = append(lines[i], fmt.Sprintf("shard %d (it takes no writes from some server, and may later save one that got no answer)", shard))
			}
		})
	}
	calls.Wait()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lines...))))
}

func (cfg Config) listTokens(ctx context.Context, _ struct{}) ([]ListedToken, error) {
	if cfg.Placer.Tokens == nil {
		return nil, errNoCredentials
	}
	if err := cfg.Placer.NewTokenReader().Read(ctx); err != nil {
		return nil, fault.New(fault.Unavailable, "%v", err).Because(fault.MapWaits)
	}
	known, _ := cfg.Placer.Tokens.Known()
	list := []ListedToken{}
	for _, t := range known.Active() {
		listed := ListedToken{Token: t, ID: t.ID()}
		listed.Rights, listed.Match = t.Rights.Split()
		listed.Hash = ""
		list = append(list, listed)
	}
	slices.SortFunc(list, func(a, b ListedToken) int { return cmp.Compare(a.Name, b.Name) })
	return list, nil
}
