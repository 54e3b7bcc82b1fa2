package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrelgrid.example/sluice/internal/importer"
	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// tableFlags are the flags that say how import reads a table.
type tableFlags struct {
	stated                        mapping.Options
	file, zone, dayStart          string
	times, values, labels, clocks []string
	set, drop                     []string
}

func (f *tableFlags) register(flags *pflag.FlagSet) {
	o := &f.stated
	flags.StringVar(&f.file, "mapping", "", "JSON `file` that states the tables' columns, zone and title; other flags overrule it")
	flags.StringArrayVar(&f.set, "label", nil, "set the label `name=value` on every series; may repeat")
	flags.StringArrayVar(&f.drop, "drop-label", nil, "leave out the label or the column `name`, or with title a table's title; may repeat")
	flags.StringArrayVar(&f.times, "time-column", nil,
		"`name` of the column of times; give it twice for a date and a time of day or an hour, and again for AM and PM, or offsets")
	flags.StringArrayVar(&f.values, "value-column", nil, "`name` of a column of readings, and no others are; may repeat; * is all remaining columns")
	flags.StringArrayVar(&f.labels, "label-column", nil, "`name` of a column of labels, and no others are; may repeat")
	flags.StringArrayVar(&f.clocks, "clock-column", nil,
		"`name` of a column like 12:00 or H17 that holds one time of a row's day, as do those named like it; may repeat")
	flags.StringVar(&f.zone, "tz", "", "the `zone` of times that name none, such as Europe/Oslo or +05:30 (default UTC, but not with --replace)")
	flags.StringVar(&o.Duplicates, "duplicates", "", "for two values at one time in the input: `fail` (the default), first or last")
	flags.StringVar(&o.RepeatedHour, "repeated-hour", "",
		"for a local time that happens twice, unless the rows show which is meant: `fail` (the default), rows (by their order), unbroken (also by their neighbours), first or last")
	flags.BoolVar(&o.IntervalEnd, "interval-end", false, "local times mark the end of an interval, which matters where the clocks change")
	flags.StringVar(&o.AfterDash, "after-dash", "", "for times like 04:00-08:00, if the rows don't tell: `end` of a range, or offset from UTC")
	flags.DurationVar(&o.Period, "period", 0, "`length` of the periods that a column counts from 1 each day, such as 30m")
	flags.BoolVar(&o.PeriodsFromZero, "periods-from-zero", false, "with --period: the first period of a day has the number 0")
	flags.BoolVar(&o.PeriodsByClock, "periods-by-clock", false,
		"with --period: periods are numbered as the clock shows them, so autumn has one hour's twice")
	flags.IntVar(&o.ClockDigits, "clock-digits", 0, "times of day are numbers that may lack their leading zeros: `4` for 1430, or 6 for 143000")
	flags.StringVar(&f.dayStart, "day-start", "",
		"the `time` at which the day of a row's date begins, such as 06:00; earlier times belong to the next date")
	flags.StringVar(&o.Dialect.DateOrder, "date-order", "", "`dmy`, mdy or ymd, for dates like 01/02/2027")
	flags.StringVar(&o.Dialect.TimeUnit, "time-unit", "", "the `unit` of times that are numbers: s, ms, us, ns or excel")
	flags.StringVar(&o.Dialect.Decimal, "decimal", "", "the decimal `mark`, a point or a comma, for values like 1,234")
	flags.StringArrayVar(&o.Absent, "absent", nil, "`text` that stands for no reading, such as -9999; may repeat")
	flags.BoolVar(&o.SkipUntimed, "skip-untimed", false, "skip and count rows without a time, such as units and totals")
	flags.StringSliceVar(&o.CSV.Header, "header", nil, "CSV: the `names` of the columns, for a file without a header")
	flags.IntVar(&o.CSV.HeaderLine, "header-line", 0, "CSV: the `number` of the line that names the columns, if several may")
	flags.StringVar(&o.CSV.Encoding, "encoding", "",
		"CSV: the `name` of its encoding, such as windows-1252 (default UTF-8, or by its byte-order mark)")
}

// options returns what the flags and the mapping file state.
func (f *tableFlags) options() (o mapping.Options, err error) {
	o = f.stated
	o.State(mapping.Reading, f.values...)
	o.State(mapping.OptionalLabel, f.labels...)
	o.State(mapping.Time, f.times...)
	o.State(mapping.Clock, f.clocks...)
	if f.dayStart != "" {
		if o.DayStart, err = mapping.ParseDayStart(f.dayStart); err != nil {
			return o, usagef("%v", err)
		}
	}
	if f.zone != "" {
		if o.Zone, err = mapping.ParseZone(f.zone); err != nil {
			return o, usagef("--tz: %v; names look like Europe/Oslo", err)
		}
	}
	o.Labels = make(map[string]string)
	for _, name := range f.drop {
		o.Labels[name] = ""
	}
	for _, pair := range f.set {
		name, value, ok := strings.Cut(pair, "=")
		if !ok || name == "" {
			return o, usagef("--label %q is not of the form name=value", pair)
		}
		o.Labels[name] = value
	}
	if f.file != "" {
		saved, err := readMapping(f.file)
		if err != nil {
			return o, fmt.Errorf("--mapping %s: %w", f.file, err)
		}
		o = saved.With(o)
	}
	if err := o.Validate(); err != nil {
		return o, usagef("%v", err)
	}
	return o, nil
}

func readMapping(path string) (mapping.Options, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return mapping.Options{}, err
	}
	return mapping.ParseFile(text)
}

// writeDraft writes a mapping for the likeliest command that reads the tables, and shows what that mapping would save.
func (f *importFlags) writeDraft(cmd *cobra.Command, cfg importer.Config) error {
	var guess mapping.Choice
	if choices, _ := f.workingChoices(cmd, &mapping.Question{Choices: []mapping.Choice{{}}}); choices != nil {
		guess = choices[0]
	}
	guessed, err := f.trialConfig(cmd, guess.Flags)
	if err != nil {
		return err
	}
	draft, err := importer.Draft(cmd.Context(), guessed, cfg.Mapping)
	if err != nil {
		return f.withCommands(cmd, err)
	}
	// An earlier draft may go, but not a mapping that someone has finished, nor a table that was named by mistake.
	if old, err := os.ReadFile(f.draft); err == nil && len(old) > 0 && !bytes.Equal(old, draft.Text) {
		if _, err := mapping.ParseFile(old); !errors.Is(err, mapping.ErrGuesses) {
			return fmt.Errorf("--draft %s: the file exists, and is no draft; remove it, or name another", f.draft)
		}
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.WriteFile(f.draft, draft.Text, 0o666); err != nil {
		return err
	}
	advice := "Import"
	if draft.Guesses > 0 {
		advice = fmt.Sprintf(`It has %s, marked with "?". Check each and remove its mark, then import`, english.Plural(draft.Guesses, "guess", "guesses"))
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s is written. %s with %s. It would give:\n", f.draft, advice, mapping.ShellLine("--mapping", f.draft))
	cfg.Mapping = draft.Options
	return f.preview(cmd, cfg)
}
