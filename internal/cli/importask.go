package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"kestrelgrid.example/sluice/internal/format/mapping"
)

// withCommands adds to a question about a table the whole command for each answer.
func withCommands(cmd *cobra.Command, err error) error {
	question, ok := errors.AsType[*mapping.Question](err)
	if !ok || len(question.Choices) == 0 {
		return err
	}
	paths := cmd.Flags().Args()
	if cmd.ArgsLenAtDash() >= 0 {
		paths = append([]string{"--"}, paths...)
	}
	lines := []string{"Run the command that fits:"}
	for _, choice := range question.Choices {
		lines = append(lines, "  # "+choice.Meaning, "  "+mapping.ShellLine(slices.Concat(typed(cmd), choice.Flags, paths)...))
	}
	if question.Hint != "" {
		lines = append(lines, question.Hint)
	}
	return fmt.Errorf("%w\n%s", err, strings.Join(lines, "\n"))
}

// typed returns the command with the flags that it was given.
func typed(cmd *cobra.Command) []string {
	words := []string{os.Args[0], cmd.Name()}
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
