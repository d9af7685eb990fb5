//! The two ways in which SQLite 3.43 to 3.51 found a real's decimal digits, and read them back.
//!
//! Both multiply by powers of ten until 18 or 19 digits stand before the point, and each product is rounded. The errors
//! can reach the 15th digit, and the text is in users' keys, so they are made again here, alike on every machine.

use std::iter::repeat_n;

/// A positive 80-bit `long double` of x86-64. The significand's top bit is set.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Extended {
    exponent: i32,
    significand: u64,
}

fn ten_to(power: i32) -> Extended {
    let (exponent, significand) = match power {
        -100 => (-396, 0xdff9_7724_7029_7ebd),
        -97 => (-386, 0xdab9_9e59_9588_85c5),
        -10 => (-97, 0xdbe6_fece_bded_d5bf),
        -1 => (-67, 0xcccc_cccc_cccc_cccd),
        1 => (-60, 0xa000_0000_0000_0000),
        7 => (-40, 0x9896_8000_0000_0000),
        10 => (-30, 0x9502_f900_0000_0000),
        17 => (-7, 0xb1a2_bc2e_c500_0000),
        19 => (0, 0x8ac7_2304_89e8_0000),
        29 => (33, 0xa18f_07d7_36b9_0be5),
        100 => (269, 0x924d_692c_a61b_e758),
        119 => (332, 0x9e9f_11c4_014d_da7e),
        _ => unreachable!("no step or bound is 1e{power}"),
    };
    Extended { exponent, significand }
}

impl Extended {
    /// The nearest to `value` times two to the `exponent`. A tie goes to the even one.
    fn nearest(value: u128, exponent: i32) -> Self {
        let (exponent, value) =
            (exponent + 64 - value.leading_zeros() as i32, value << value.leading_zeros());
        let (kept, dropped) = ((value >> 64) as u64, value as u64);
        match kept.checked_add(u64::from((dropped, kept & 1) > (1 << 63, 0))) {
            Some(significand) => Self { exponent, significand },
            None => Self { exponent: exponent + 1, significand: 1 << 63 },
        }
    }

    fn times(self, other: Self) -> Self {
        Self::nearest(
            u128::from(self.significand) * u128::from(other.significand),
            self.exponent + other.exponent,
        )
    }

    /// The nearest double. A tie goes to the even one.
    fn to_double(self) -> f64 {
        let exponent = (self.exponent + 11).max(-1074);
        let value = (u128::from(self.significand) << 64).unbounded_shr((exponent - self.exponent) as u32);
        let (kept, dropped) = (value >> 64, value as u64);
        let bits =
            (((exponent + 1074) as u128) << 52) + kept + u128::from((dropped, kept & 1) > (1 << 63, 0));
        f64::from_bits(bits.min(f64::INFINITY.to_bits().into()) as u64)
    }
}

/// A [`crate::patches::Scale`] that computes in `long double`.
pub extern "C" fn scale_extended(real: f64, power: &mut i32) -> u64 {
    let (exponent, fraction) = ((real.to_bits() >> 52) as i32, real.to_bits() & ((1 << 52) - 1));
    let significand = fraction | u64::from(exponent > 0) << 52;
    let mut value = Extended::nearest(significand.into(), exponent.max(1) - 1075);
    let is_large = value >= ten_to(19);
    *power = 0;
    for (bound, step) in
        if is_large { [(119, -100), (29, -10), (19, -1)] } else { [(-97, 100), (7, 10), (17, 1)] }
    {
        while (value >= ten_to(bound)) == is_large {
            value = value.times(ten_to(step));
            *power -= step;
        }
    }
    value.significand >> -value.exponent
}

/// A number as a double and that double's error.
type Pair = (f64, f64);

/// Dekker's product, with the halves cut off instead of rounded.
fn product((x, x_error): Pair, (y, y_error): Pair) -> Pair {
    let [(x_high, x_low), (y_high, y_low)] = [x, y].map(|whole| {
        let high = f64::from_bits(whole.to_bits() >> 26 << 26);
        (high, whole - high)
    });
    let (high, middle) = (x_high * y_high, x_high * y_low + x_low * y_high);
    let rough = high + middle;
    let error = x * y_error + x_error * y + (high - rough + middle + x_low * y_low);
    let sum = rough + error;
    (sum, rough - sum + error)
}

#[expect(clippy::excessive_precision, reason = "the errors must round as SQLite's did")]
fn paired_ten_to(power: i32) -> Pair {
    match power {
        -100 => (1e-100, -1.99918998026028836196e-117),
        -10 => (1e-10, -3.6432197315497741579e-27),
        -1 => (1e-1, -5.5511151231257827021e-18),
        1 => (1e1, 0.0),
        10 => (1e10, 0.0),
        100 => (1e100, -1.5902891109759918046e83),
        _ => unreachable!("no step is 1e{power}"),
    }
}

/// A [`crate::patches::Scale`] that computes in pairs of doubles.
#[expect(clippy::excessive_precision, reason = "the bounds must round as SQLite's did")]
pub extern "C" fn scale_paired(real: f64, power: &mut i32) -> u64 {
    const DOWN: [(f64, i32); 3] =
        [(9.223372036854774784e118, -100), (9.223372036854774784e28, -10), (9.223372036854774784e18, -1)];
    const UP: [(f64, i32); 3] =
        [(9.223372036854774784e-83, 100), (9.223372036854774784e7, 10), (9.22337203685477478e17, 1)];
    let (mut value, is_large) = ((real, 0.0), real > DOWN[2].0);
    *power = 0;
    for (bound, step) in if is_large { DOWN } else { UP } {
        while if is_large { value.0 > bound } else { value.0 < bound } {
            value = product(value, paired_ten_to(step));
            *power -= step;
        }
    }
    (value.0 as u64).wrapping_add_signed(value.1 as i64)
}

/// Moves as much of the power into the digits as is exact. Gives those digits, and the steps that make up the rest.
fn reading_steps(mut digits: u64, mut power: i32) -> (u64, impl Iterator<Item = i32>) {
    while power > 0 && digits < u64::MAX / 10 {
        (digits, power) = (digits * 10, power - 1);
    }
    while power < 0 && digits.is_multiple_of(10) {
        (digits, power) = (digits / 10, power + 1);
    }
    let size = power.unsigned_abs() as usize;
    let counts = [(100, size / 100), (10, size / 10 % 10), (1, size % 10)];
    (digits, counts.into_iter().flat_map(move |(step, count)| repeat_n(step * power.signum(), count)))
}

/// A [`crate::patches::Read`] that computes in `long double`.
pub extern "C" fn read_extended(digits: u64, power: i32) -> f64 {
    let (digits, steps) = reading_steps(digits, power);
    steps.map(ten_to).fold(Extended::nearest(digits.into(), 0), Extended::times).to_double()
}

/// A [`crate::patches::Read`] that computes in pairs of doubles.
pub extern "C" fn read_paired(digits: u64, power: i32) -> f64 {
    let (digits, steps) = reading_steps(digits, power);
    let rough = digits as f64;
    let exact = (rough, (i128::from(digits) - rough as i128) as f64);
    let (value, error) = steps.map(paired_ten_to).fold(exact, product);
    let real = value + error;
    if real.is_nan() { f64::INFINITY } else { real }
}
