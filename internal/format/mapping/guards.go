package mapping

import "fmt"

// A guard refuses a later row that contradicts what the first rows showed.
type guard func(m *mapper, row int) error

// guard refuses the cells of c that allows does not. The advice says what follows from such a cell.
func (p *plan) guard(c *column, allows func(text string) bool, advice string) {
	p.guards = append(p.guards, func(m *mapper, row int) error {
		if text := m.text(c, row); !allows(text) {
			return fmt.Errorf("the column %s has %.40q, unlike in the first rows, %s", list(c), text, advice)
		}
		return nil
	})
}

// guardRole is guard for a column that may turn out to hold readings.
func (p *plan) guardRole(c *column, allows func(text string) bool) {
	p.guard(c, allows, fmt.Sprintf("so it may hold readings; leave it out with %s, "+
		"or name it with --label-column or --value-column", flags("--drop-label", c)))
}

func (m *mapper) checkGuards(row int) error {
	for _, g := range m.guards {
		if err := g(m, row); err != nil {
			return err
		}
	}
	return nil
}
