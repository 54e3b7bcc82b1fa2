package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrelgrid.example/sluice/internal/importer"
	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// withCommands adds to a question about a table the whole command for each answer.
func (f *importFlags) withCommands(cmd *cobra.Command, err error) error {
	question, ok := errors.AsType[*mapping.Question](err)
	if !ok || len(question.Choices) == 0 {
		return err
	}
	choices, obstacle := f.workingChoices(cmd, question)
	if choices == nil {
		if obstacle != nil && !errors.Is(obstacle, importer.ErrNoTable) && !f.stdinIsCut {
			return fmt.Errorf("%w\nThere is also a fault that no flag mends: %v", err, obstacle) //nolint:errorlint // the question is the error
		}
		choices = question.Choices[:min(len(question.Choices), maxCommands)] // the input allows no trial
	}
	paths := cmd.Flags().Args()
	if cmd.ArgsLenAtDash() >= 0 {
		paths = append([]string{"--"}, paths...)
	}
	lines := []string{"Run the command that fits:"}
	for _, choice := range choices {
		words := slices.Concat([]string{os.Args[0], cmd.Name()}, typedFlags(cmd), choice.Flags, paths)
		lines = append(lines, "  # "+choice.Meaning, "  "+mapping.ShellLine(words...))
	}
	if question.Hint != "" {
		lines = append(lines, question.Hint)
	}
	return fmt.Errorf("%w\n%s", err, strings.Join(lines, "\n"))
}

// These bound the commands that a question prints, the trials that find them, and the questions that one command answers.
const maxCommands, maxTrials, maxAnswers = 16, 96, 6

// workingChoices tries each answer to a question on the first rows of the tables. It drops those that fail, and completes those that
// lead to further questions. They keep their order, but for those that discard duplicates, which come last.
// obstacle is the first error that has no answer.
func (f *importFlags) workingChoices(cmd *cobra.Command, question *mapping.Question) (working []mapping.Choice, obstacle error) {
	var lossy []mapping.Choice
	trials := 0
	var try func(choice mapping.Choice, answers int, mayMerge bool)
	try = func(choice mapping.Choice, answers int, mayMerge bool) {
		if trials++; trials > maxTrials || len(working) == maxCommands {
			return
		}
		cfg, err := f.trialConfig(cmd, choice.Flags)
		if err == nil {
			err = importer.Try(cmd.Context(), cfg)
		}
		switch further, ok := errors.AsType[*mapping.Question](err); {
		case ok && further.Choices != nil && answers < maxAnswers:
			for _, answer := range further.Choices {
				if mayMerge && slices.Contains(answer.Flags, "--duplicates") || reopens(choice, answer) {
					obstacle = cmp.Or(obstacle, err)
				} else {
					try(choice.And(answer), answers+1, mayMerge || further.MayMerge)
				}
			}
		case err != nil:
			obstacle = cmp.Or(obstacle, err)
		case slices.Contains(choice.Flags, "--duplicates"):
			lossy = append(lossy, choice)
		default:
			working = append(working, choice)
		}
	}
	for _, choice := range question.Choices {
		try(choice, 1, question.MayMerge)
	}
	working = append(working, lossy...)
	return working[:min(len(working), maxCommands)], obstacle
}

// reopens reports whether an answer says what a choice has said already, or gives it a second zone.
func reopens(choice, answer mapping.Choice) bool {
	isNew := func(word string) bool { return !slices.Contains(choice.Flags, word) }
	return len(answer.Flags) == 1 && !isNew(answer.Flags[0]) || slices.Contains(answer.Flags, "--tz") && !isNew("--tz")
}

// trialConfig returns the configuration of the command with more flags, for reading the first rows of its tables.
func (f *importFlags) trialConfig(cmd *cobra.Command, more []string) (importer.Config, error) {
	var trial importFlags
	if err := trial.command().ParseFlags(slices.Concat(typedFlags(cmd), more)); err != nil {
		return importer.Config{}, err
	}
	err := trial.resolve()
	trial.config.Paths, trial.config.Stdin, trial.config.RetryFor = cmd.Flags().Args(), bytes.NewReader(f.stdinHead), f.server.config.RetryFor
	return trial.config, err
}

// peekLines returns a reader with all of a stream, and the whole lines among its first bytes. isCut says that more follows.
func peekLines(stream io.Reader) (all io.Reader, head []byte, isCut bool, err error) {
	const headBytes = 1 << 20
	buffered := bufio.NewReaderSize(stream, headBytes)
	if head, err = buffered.Peek(headBytes); errors.Is(err, io.EOF) {
		return bytes.NewReader(head), head, false, nil
	}
	return buffered, bytes.Clone(head[:bytes.LastIndexByte(head, '\n')+1]), true, err
}

// typedFlags returns the flags that the command was given.
func typedFlags(cmd *cobra.Command) (words []string) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		name, value := "--"+flag.Name, flag.Value.String()
		switch list, _ := flag.Value.(pflag.SliceValue); flag.Value.Type() {
		case "stringArray":
			for _, value := range list.GetSlice() {
				words = append(words, name, value)
			}
		case "stringSlice": // a line of CSV in brackets
			words = append(words, name, value[1:len(value)-1])
		case "bool":
			words = append(words, strings.TrimSuffix(name+"="+value, "=true"))
		default:
			words = append(words, name, value)
		}
	})
	return words
}
