//! Slips in a topology that its writer cannot see, or would not think of.

use std::path::Path;

use anyhow::ensure;
use icu_normalizer::DecomposingNormalizerBorrowed;

/// The same for names that people would take for one: it has only their letters and their numbers.
pub(super) fn skeleton(name: &str) -> String {
    let name = DecomposingNormalizerBorrowed::new_nfkd().normalize(name).to_lowercase();
    let characters = Vec::from_iter(name.chars());
    let plain = |run: &[char]| match run[0].is_ascii_digit() {
        true => format!("{}.", String::from_iter(run).trim_start_matches('0')),
        false => run.iter().filter(|it| it.is_alphanumeric()).collect(),
    };
    characters.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit()).map(plain).collect()
}

/// A node would make such a folder beside the disk that was meant, on the system's own.
pub(super) fn check_folder(folder: &Path) -> anyhow::Result<()> {
    keelhaul_model::path::check(folder).map_err(anyhow::Error::msg)?;
    for part in folder.iter().map(|it| it.to_string_lossy()) {
        ensure!(
            !part.trim_end().ends_with([',', ';', ':']) && !part.contains(['{', '*']),
            "{folder:?} seems to name several folders: give `disks` a list, as in [\"/a\", \"/b\"], \
             or a range, as in \"/d{{0..3}}\""
        );
        keelhaul_node::spelling::check("the folder", &part).map_err(anyhow::Error::msg)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_alike_if_their_letters_and_numbers_are() {
        for same in ["rack\u{a0}1", "Rack\u{2013}01", "rack1", "rack  1\u{200b}", "rack \u{ff11}"] {
            assert_eq!(skeleton(same), skeleton("rack 1"), "{same:?}");
        }
        assert_eq!(skeleton("z\u{fc}rich"), skeleton("zu\u{308}rich"));
        for (one, other) in [("r1-11", "r11-1"), ("r0", "r"), ("r1", "r10"), ("東", "西")] {
            assert_ne!(skeleton(one), skeleton(other));
        }
    }

    #[test]
    fn a_folder_with_a_stray_space_or_that_is_a_list_is_refused() {
        for wrong in
            ["/d0 ", " /d0", "/d0\u{a0}/a", "/d0\u{200b}", "/a,/b", "/a /b", "/d{0,1}", "/d*"]
        {
            assert!(check_folder(Path::new(wrong)).is_err(), "{wrong:?}");
        }
        check_folder(Path::new("/mnt/My Disk/pci-0000:00:1f.2/")).unwrap();
    }
}
