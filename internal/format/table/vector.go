package table

import (
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow/float16"
)

// A Kind is the type of a column's cells.
type Kind uint8

// The kinds. Those of time are held in milliseconds.
const (
	Text       Kind = iota // in Texts
	Float                  // in Floats
	Integer                // this and the following in Integers
	Instant                // since 1970
	LocalTime              // since 1970, as if the clock showed UTC
	Date                   // as the LocalTime of its midnight
	TimeOfDay              // since midnight
	Unreadable             // lists and the like, which have no cells
)

// A Vector is the cells of one column.
type Vector struct {
	Kind     Kind
	Texts    []string
	Floats   []float64
	Integers []int64
	// Nulls is nil for Text, where a null is the empty text.
	Nulls []bool
	// narrow rounds to the precision that the file has for Floats, if that is less than 64 bits.
	narrow func(float64) float64
	// decimals has, by row, the digits of the decimals that Floats may have rounded. They have this scale.
	decimals map[int]*big.Int
	scale    int32
}

// NewVector returns an empty Vector with room for so many rows.
func NewVector(kind Kind, rows int) Vector {
	switch kind {
	case Text:
		return Vector{Kind: kind, Texts: make([]string, 0, rows)}
	case Float:
		return Vector{Kind: kind, Floats: make([]float64, 0, rows), Nulls: make([]bool, 0, rows)}
	}
	return Vector{Kind: kind, Integers: make([]int64, 0, rows), Nulls: make([]bool, 0, rows)}
}

// AppendText adds a cell to a Vector of Text.
func (v *Vector) AppendText(text string) { v.Texts = append(v.Texts, text) }

// AppendBytes is AppendText for borrowed bytes. A repeat of the last cell shares its memory.
func (v *Vector) AppendBytes(text []byte) {
	if n := len(v.Texts); n > 0 && v.Texts[n-1] == string(text) {
		v.AppendText(v.Texts[n-1])
	} else {
		v.AppendText(string(text))
	}
}

// AppendFloat adds a cell to a Vector of Float.
func (v *Vector) AppendFloat(f float64) {
	v.Floats, v.Nulls = append(v.Floats, f), append(v.Nulls, false)
}

// AppendFloat32 is AppendFloat for a column of 32 bits.
func (v *Vector) AppendFloat32(f float32) {
	v.narrow = func(f float64) float64 { return float64(float32(f)) }
	v.AppendFloat(float64(f))
}

// AppendFloat16 is AppendFloat for a column of 16 bits.
func (v *Vector) AppendFloat16(f float16.Num) {
	v.narrow = func(f float64) float64 { return float64(float16.New(float32(f)).Float32()) }
	v.AppendFloat(float64(f.Float32()))
}

// Stored returns what becomes of a number in this column.
func (v *Vector) Stored(f float64) float64 {
	if v.narrow == nil {
		return f
	}
	return v.narrow(f)
}

// IsRounded reports whether a cell of a Vector of Float is so large that the column stores its next whole number alike.
func (v *Vector) IsRounded(row int) bool {
	size := math.Abs(v.Floats[row])
	return v.decimals[row] == nil && (size >= 1<<53 || v.narrow != nil && size == math.Trunc(size) && v.narrow(size+1) != size+1)
}

// AppendInteger adds a cell to a Vector of Integer or of times.
func (v *Vector) AppendInteger(n int64) {
	v.Integers, v.Nulls = append(v.Integers, n), append(v.Nulls, false)
}

// DecimalKind returns the kind that holds decimals of a scale. Whole ones stay
// text, since they may be identifiers with more digits than a float has.
func DecimalKind(scale int32) Kind {
	if scale == 0 {
		return Text
	}
	return Float
}

// AppendDecimal adds digits times ten to the power of -scale to a Vector of DecimalKind.
func (v *Vector) AppendDecimal(digits *big.Int, scale int32) {
	if v.Kind == Text {
		v.AppendText(digits.String())
		return
	}
	// Going through text rounds only once. The one possible error comes with an infinity.
	f, _ := strconv.ParseFloat(digits.String()+"e"+strconv.Itoa(-int(scale)), 64)
	const exactBits, maxScale = 49, 76 // 15 digits, and all those of 256 bits
	if digits.BitLen() > exactBits && scale > 0 && scale <= maxScale {
		if v.decimals == nil {
			v.decimals, v.scale = make(map[int]*big.Int), scale
		}
		v.decimals[len(v.Floats)] = digits
	}
	v.AppendFloat(f)
}

// decimalText spells one of the decimals, without zeros at the end of its fraction.
func (v *Vector) decimalText(row int) string {
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(v.scale)), nil)
	text := new(big.Rat).SetFrac(v.decimals[row], unit).FloatString(int(v.scale))
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

// AppendNull adds a cell with nothing in it.
func (v *Vector) AppendNull() {
	switch v.Kind {
	case Text:
		v.AppendText("")
	case Float:
		v.Floats, v.Nulls = append(v.Floats, 0), append(v.Nulls, true)
	default:
		v.Integers, v.Nulls = append(v.Integers, 0), append(v.Nulls, true)
	}
}

// IsNull reports whether a row has nothing in this column.
func (v *Vector) IsNull(row int) bool {
	if v.Kind == Text {
		return v.Texts[row] == ""
	}
	return v.Kind == Unreadable || v.Nulls[row]
}

// Text returns a cell of any kind as CSV would have it.
func (v *Vector) Text(row int) string {
	switch {
	case v.Kind == Text:
		return v.Texts[row]
	case v.IsNull(row):
		return ""
	case v.decimals[row] != nil:
		return v.decimalText(row)
	case v.Kind == Float:
		return strconv.FormatFloat(v.Floats[row], 'f', -1, 64)
	case v.Kind == Integer:
		return strconv.FormatInt(v.Integers[row], 10)
	}
	layout := time.RFC3339Nano
	switch v.Kind {
	case LocalTime:
		layout = "2006-01-02 15:04:05.999"
	case Date:
		layout = time.DateOnly
	case TimeOfDay:
		if v.Integers[row] == 24*time.Hour.Milliseconds() {
			return "24:00:00" // the layout would wrap round to the day's start
		}
		layout = "15:04:05.999"
	}
	return time.UnixMilli(v.Integers[row]).UTC().Format(layout)
}

// RoundToMillis converts a time that counts in unit. What is too large for that
// comes out beyond the year 9999, and does not wrap around.
func RoundToMillis(t int64, unit time.Duration) int64 {
	if unit >= time.Millisecond {
		limit := int64(1<<62) / unit.Milliseconds()
		return max(-limit, min(t, limit)) * unit.Milliseconds()
	}
	perMilli := int64(time.Millisecond / unit)
	whole, rest := t/perMilli, t%perMilli
	switch {
	case 2*rest >= perMilli:
		whole++
	case 2*rest < -perMilli:
		whole--
	}
	return whole
}
