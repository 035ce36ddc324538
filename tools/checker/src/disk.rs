//! Changes to the data directory of a stopped node.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

pub fn empty_directory(directory: &Path) -> Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    Ok(fs::create_dir(directory)?)
}

/// Replaces the contents of `destination` with those of `source`.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    empty_directory(destination)?;
    for file in list_files(source)? {
        let copy = destination.join(file.strip_prefix(source)?);
        fs::create_dir_all(copy.parent().unwrap_or(destination))?;
        fs::copy(file, copy)?;
    }
    Ok(())
}

/// Alters, truncates or removes one file of `directory`, and returns a description.
pub fn damage_file(directory: &Path, random: &mut StdRng) -> Result<String> {
    let mut files = list_files(directory)?;
    files.retain(|file| file.metadata().is_ok_and(|metadata| metadata.len() > 0));
    // A node never reads the files that it has set aside.
    files.retain(|file| !file.starts_with(directory.join("damaged")));
    let file = files.choose(random).context("the data directory has no files")?;
    let name = file.strip_prefix(directory)?.display();
    let mut bytes = fs::read(file)?;
    // Log files end in preallocated zeros, where damage has no effect.
    let used_length = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0) + 1;
    let offset = random.random_range(0..used_length);
    let action = match random.random_range(0..4) {
        0 => {
            fs::remove_file(file)?;
            return Ok(format!("removed {name}"));
        }
        1 => {
            bytes.truncate(offset);
            "truncated"
        }
        _ => {
            bytes[offset] ^= 1 << random.random_range(0..8);
            "inverted a bit of"
        }
    };
    fs::write(file, bytes)?;
    Ok(format!("{action} {name} at offset {offset} of {used_length}"))
}

fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in directory.read_dir()? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(list_files(&path)?);
        } else {
            files.push(path);
        }
    }
    files.sort();
    Ok(files)
}
