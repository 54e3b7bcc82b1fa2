package synthetic

// A behaviour is how a metric's values move.
type behaviour uint8

const (
	gauge   behaviour = iota // a decimal that follows the daily load, with noise
	counter                  // an integer that rises with the daily load
	status                   // a small integer that changes a few times a day
	precise                  // a float whose low bits are all noise
)

// A signal describes the values of one series of every device.
type signal struct {
	phase     int // an index of the phase label's values
	behaviour behaviour
	decimals  int
	// In units of the last decimal: the typical value, how far the daily load
	// moves it, and the width of the noise. For a counter they describe a
	// minute's increase, and for a status base is the number of states.
	base, swing, noise int64
	// noiseBits is how many low bits of the value are noise when it is precise.
	noiseBits uint
}

// A metric is a name, and a signal for each phase that it is measured on.
type metric struct {
	name    string
	signals []signal
}

const (
	phaseA = iota
	phaseAll
	phaseB
	phaseC
	phaseN
)

// seriesPerDevice is the number of signals in metrics.
const seriesPerDevice = 20

// metrics lists what a device reports, in key order: 11 gauges, 4 counters,
// 3 states and 2 full-precision floats.
func metrics() []metric {
	on := func(s signal, phases ...int) (signals []signal) {
		for _, s.phase = range phases {
			signals = append(signals, s)
		}
		return signals
	}
	of := func(b behaviour, decimals int, base, swing, noise int64) signal {
		return signal{behaviour: b, decimals: decimals, base: base, swing: swing, noise: noise, noiseBits: 49}
	}
	float := func(hundredths int64, noiseBits uint) signal {
		return signal{behaviour: precise, decimals: 2, base: hundredths, noiseBits: noiseBits}
	}
	return []metric{
		{"grid_active_power_kilowatts", on(of(gauge, 2, 8000, 3500, 600), phaseAll)},
		{"grid_alarm_state", on(of(status, 0, 4, 0, 0), phaseAll)},
		{"grid_breaker_closed", on(of(status, 0, 2, 0, 0), phaseAll)},
		{"grid_current_amperes", append(
			on(of(gauge, 1, 1200, 500, 90), phaseA, phaseB, phaseC),
			on(of(gauge, 2, 600, 200, 150), phaseN)...)},
		{"grid_energy_watthours_total", on(of(counter, 0, 450, 190, 40), phaseA, phaseB, phaseC)},
		{"grid_frames_total", on(of(counter, 0, 60, 0, 4), phaseAll)},
		{"grid_frequency_hertz", on(of(gauge, 3, 50000, 20, 60), phaseAll)},
		{"grid_harmonic_distortion_ratio", on(float(3, 51), phaseAll)},
		{"grid_power_factor", on(float(90, 48), phaseAll)},
		{"grid_reactive_power_kilovars", on(of(gauge, 2, 2000, 800, 300), phaseAll)},
		{"grid_tap_position", on(of(status, 0, 17, 0, 0), phaseAll)},
		{"grid_temperature_celsius", on(of(gauge, 1, 450, 120, 10), phaseAll)},
		{"grid_voltage_volts", on(of(gauge, 2, 23000, 300, 180), phaseA, phaseB, phaseC)},
	}
}
