//! Draws a time series as SVG: a panel for each quantity, over shaded phases.

use std::fmt::Write;

const LEFT: f64 = 60.0;
const WIDTH: f64 = 800.0;
const HEIGHT: f64 = 100.0;
const PITCH: f64 = 135.0;

/// A panel has a title and one value a second, and a phase a name and a length. Milliseconds get a log scale.
pub fn time_series(
    panels: &[(String, Vec<f64>)],
    phases: &[(&str, usize)],
) -> Result<String, std::fmt::Error> {
    let seconds: usize = phases.iter().map(|(_, length)| length).sum();
    let x = |second: usize| LEFT + WIDTH * second as f64 / seconds.max(1) as f64;
    let bottom = PITCH * panels.len() as f64 + 40.0;
    let mut svg = String::new();
    writeln!(
        svg,
        r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 900 {bottom}" font-family="sans-serif" font-size="12">"#
    )?;
    writeln!(svg, r#"<rect width="100%" height="100%" fill="white"/>"#)?;
    let mut start = 0;
    for ((name, length), fill) in phases.iter().zip(["#f2f8f2", "#fdf5e2", "#fbe9e7"].iter().cycle()) {
        let (left, right) = (x(start), x(start + length));
        start += length;
        writeln!(
            svg,
            r#"<rect x="{left:.1}" width="{:.1}" height="{bottom}" fill="{fill}"/>"#,
            right - left
        )?;
        writeln!(svg, r#"<text x="{:.1}" y="15" font-style="italic">{name}</text>"#, left + 4.0)?;
        writeln!(svg, r#"<text x="{right:.1}" y="{}" text-anchor="end">{start} s</text>"#, bottom - 6.0)?;
    }
    for (column, (name, values)) in panels.iter().enumerate() {
        let logarithmic = name.ends_with(" ms");
        let (top, most) = (45.0 + PITCH * column as f64, values.iter().copied().fold(1.0, f64::max));
        let y = |value: f64| {
            top + HEIGHT * (1.0 - if logarithmic { value.ln_1p() / most.ln_1p() } else { value / most })
        };
        let scale = if logarithmic { " (log scale)" } else { "" };
        writeln!(svg, r#"<text x="{LEFT}" y="{}" font-weight="bold">{name}{scale}</text>"#, top - 6.0)?;
        for tick in [0.0, if logarithmic { most.sqrt() } else { most / 2.0 }, most] {
            writeln!(svg, r##"<path d="M{LEFT} {:.1}h{WIDTH}" stroke="#ccc"/>"##, y(tick))?;
            writeln!(
                svg,
                r#"<text x="{}" y="{:.1}" text-anchor="end">{}</text>"#,
                LEFT - 4.0,
                y(tick) + 4.0,
                short(tick)
            )?;
        }
        write!(svg, r##"<polyline fill="none" stroke="#14619c" stroke-width="1.5" points=""##)?;
        for (second, value) in values.iter().enumerate() {
            write!(svg, "{:.1},{:.1} ", x(second + 1), y(*value))?;
        }
        writeln!(svg, r#""/>"#)?;
    }
    Ok(svg + "</svg>\n")
}

/// Three significant digits, or all that stand before the point.
pub fn short(value: f64) -> String {
    let decimals = match value.abs() {
        size if size >= 100.0 || size.fract() == 0.0 => 0,
        10.0.. => 1,
        1.0.. => 2,
        _ => 3,
    };
    format!("{value:.decimals$}")
}
