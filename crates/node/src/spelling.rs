//! Names that look like others, because they have characters that cannot be seen.
//!
//! Such a name has usually been pasted, or read from a file with its line's end. It looks right, and matches nothing.

/// The name as it looks: with plain spaces, none at its ends, and nothing that cannot be seen.
pub fn as_it_looks(name: &str) -> String {
    let seen = name.chars().filter(|it| !is_unseen(*it));
    let plain = String::from_iter(seen.map(|it| if it.is_whitespace() { ' ' } else { it }));
    plain.trim().into()
}

/// Refuses a name that is not as it looks. `what` says whose it is.
pub fn check(what: &str, name: &str) -> Result<(), String> {
    match as_it_looks(name) {
        plain if plain == name => Ok(()),
        plain => Err(format!(
            "{what} \"{}\" has a stray space, or a character that cannot be seen: did you mean {plain:?}?",
            name.escape_default()
        )),
    }
}

/// Controls, and Unicode's default-ignorable code points.
fn is_unseen(character: char) -> bool {
    use icu_properties::props::{BinaryProperty, DefaultIgnorableCodePoint};
    character.is_control() || DefaultIgnorableCodePoint::for_char(character)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_refused_unless_it_is_as_it_looks() {
        let hidden =
            ["\r", " ", "\u{a0}", "\u{ad}", "\u{200b}", "\u{200e}", "\u{2060}", "\u{feff}"];
        for wrong in hidden.map(|it| [format!("{it}my farm"), format!("my farm{it}")]).concat() {
            assert_eq!(as_it_looks(&wrong), "my farm");
            assert!(check("the tenant", &wrong).unwrap_err().ends_with("\"my farm\"?"));
        }
        for inside in ["my\u{a0}farm", "my fa\u{200b}rm"] {
            assert_eq!(as_it_looks(inside), "my farm");
        }
        for right in ["my farm", "z\u{fc}rich", "東", ""] {
            check("the tenant", right).unwrap();
        }
    }
}
