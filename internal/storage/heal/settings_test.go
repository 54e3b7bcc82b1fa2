package heal

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestANewcomerKeepsWhatItsShardKeeps(t *testing.T) {
	var (
		forever     settings
		short, long = settings{Retention: 7 * 24 * time.Hour}, settings{Retention: 90 * 24 * time.Hour}
		lake, vault = settings{Archive: topology.Archive{URL: "s3://lake"}}, settings{Archive: topology.Archive{URL: "s3://vault"}}
		leaving     = settings{Archive: topology.Archive{URL: "s3://lake", KeepLocal: "9y"}}
		onlyReading = settings{Archive: topology.Archive{URL: "s3://lake", KeepLocal: keepAllLocal}}
	)
	for name, c := range map[string]struct {
		own      settings
		replicas []settings
		want     settings
	}{
		"a longer retention":             {short, []settings{long, long, long}, long},
		"no retention":                   {short, []settings{forever, forever}, forever},
		"a shorter retention":            {long, []settings{short, short, short}, long},
		"one long of three is outvoted":  {short, []settings{long, short, short}, short},
		"one long of two may not be":     {short, []settings{long, short}, long},
		"an archive that one reads":      {forever, []settings{forever, forever, lake}, onlyReading},
		"one of two reads an archive":    {forever, []settings{forever, lake}, onlyReading},
		"only that one answers":          {forever, []settings{lake}, onlyReading},
		"an archive that all have left":  {lake, []settings{forever, forever, forever}, forever},
		"an archive that most have left": {lake, []settings{forever, lake, forever}, onlyReading},
		"an archive that is being left":  {lake, []settings{leaving, leaving, lake}, leaving},
		"one of two lacks the archive":   {lake, []settings{forever, lake}, lake},
		"its own file lacks the archive": {forever, []settings{lake, lake}, lake},
		"the archive that most read":     {vault, []settings{lake, vault, lake}, lake},
		"one wrong archive":              {lake, []settings{vault, lake}, lake},
		"its own time to keep days":      {leaving, []settings{lake, lake}, leaving},
	} {
		var told []peerSettings
		for _, r := range c.replicas {
			told = append(told, peerSettings{settings: r})
		}
		if got := c.own.joining(told); got != c.want {
			t.Errorf("%s: it runs with %v, want %v", name, got, c.want)
		}
	}
}

func TestAChangedFileEndsAnOpenTakeoverInThatSettingAlone(t *testing.T) {
	peer := []peerSettings{{settings: settings{Archive: topology.Archive{URL: "s3://lake"}}}}
	open := takeover{}.hearing(peer)
	if got := open.after(settings{Retention: time.Hour}).hearing(peer).Kept; got != (settings{time.Hour, open.Kept.Archive}) {
		t.Errorf("with a new retention it runs with %v", got)
	}
	moved := settings{Archive: topology.Archive{URL: "s3://vault"}}
	if got := open.after(moved).hearing(peer).Kept; got != moved {
		t.Errorf("with a new archive it runs with %v", got)
	}
}

func TestAReplicaThatAbstainsOutvotesNobody(t *testing.T) {
	short := settings{Retention: time.Hour}
	if got := short.joining([]peerSettings{{}, {settings: short}, {settings: short, Abstains: true}}); got.Retention != 0 {
		t.Errorf("it runs with %v", got)
	}
}

// Two peers that differ look the same whichever is stale, and to keep too much loses nothing.
func TestANewDiskKeepsTheLongerRetentionOfTwoPeersUnlessThatIsOutvoted(t *testing.T) {
	short := settings{Retention: time.Hour}
	for isOutvoted, want := range map[bool]settings{false: {}, true: short} {
		if got := short.joining([]peerSettings{{IsOutvoted: isOutvoted}, {settings: short}}); got != want {
			t.Errorf("outvoted: %t; it runs with %v", isOutvoted, got)
		}
	}
}
