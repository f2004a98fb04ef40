//! What a command says while it works. Nobody may be listening, and that is no reason to stop half-way.

/// Like `println!`, but it does not panic. A command's result needs an error in place of that.
#[macro_export]
macro_rules! say {
    ($($text:tt)*) => {{
        use ::std::io::Write;
        _ = writeln!(::std::io::stdout(), $($text)*);
    }};
}

/// Like `eprintln!`, but it does not panic.
#[macro_export]
macro_rules! note {
    ($($text:tt)*) => {{
        use ::std::io::Write;
        _ = writeln!(::std::io::stderr(), $($text)*);
    }};
}
