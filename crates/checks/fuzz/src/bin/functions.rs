#![no_main]
libfuzzer_sys::fuzz_target!(|input: &[u8]| tidewell_fuzz::functions::check(input));
