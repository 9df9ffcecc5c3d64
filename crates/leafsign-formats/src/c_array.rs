//! Byte arrays in C source.
//!
//! The parsers of whole C programs need preprocessed input, and firmware headers include files that
//! the user does not pass. So this module has a lexer, and reads only the one initializer.

use winnow::ascii::{multispace1, till_line_ending};
use winnow::combinator::{alt, delimited, preceded, repeat};
use winnow::prelude::*;
use winnow::token::{any, none_of, one_of, take_until, take_while};

use crate::FormatError;

/// Above the longest signature, so that a declared length cannot exhaust the memory.
const MAX_ARRAY_LEN: i64 = 1 << 20;

#[derive(Clone, Debug, PartialEq)]
enum Token<'a> {
    /// An integer or character constant.
    Number(i64),
    String(Vec<u8>),
    /// An identifier, or a number that is no integer constant.
    Word(&'a str),
    Symbol(char),
}

use Token::{Number, Symbol, Word};

/// Formats `bytes` as the definition of the array `name`.
pub fn format_c_array(name: &str, bytes: &[u8]) -> String {
    let name = name.replace(|character: char| !character.is_ascii_alphanumeric(), "_");
    let format_line = |line: &[u8]| {
        format!("   {}\n", line.iter().map(|byte| format!(" 0x{byte:02x},")).collect::<String>())
    };
    let lines: String = bytes.chunks(12).map(format_line).collect();
    format!("static const unsigned char {name}[{}] = {{\n{lines}}};\n", bytes.len())
}

/// Returns the bytes of the only array in `source`, which may also be a bare list of elements.
/// Returns `None` if `source` has no array.
pub(crate) fn decode_c_array(source: &str) -> Option<Result<Vec<u8>, FormatError>> {
    let source = source.replace("\r\n", "\n").replace("\\\n", "");
    let tokens = split_tokens(&source)?;
    let arrays = find_arrays(&tokens);
    let result = match arrays.as_slice() {
        [] if matches!(tokens[..], [Number(_), Symbol(','), ..] | [Token::String(_), ..]) => {
            decode_initializer(&tokens, None)
        }
        [] => return None,
        [array] => decode_initializer(array.initializer, find_declared_len(array, &tokens)),
        _ => Err(format!(
            "the file has {} arrays ({}); keep only one",
            arrays.len(),
            Vec::from_iter(arrays.iter().map(|array| array.name)).join(", ")
        )),
    };
    Some(result.map_err(FormatError::CArray))
}

struct Array<'a> {
    name: &'a str,
    /// The token between the brackets, if there is exactly one.
    len: Option<&'a Token<'a>>,
    /// Without the outer braces.
    initializer: &'a [Token<'a>],
}

/// Finds each initializer after `=`, and each list in braces that starts with an element, as in a macro.
fn find_arrays<'a>(tokens: &'a [Token<'a>]) -> Vec<Array<'a>> {
    let (mut arrays, mut index) = (Vec::new(), 0);
    let (mut name, mut len) = (None, None);
    while index < tokens.len() {
        let initializer = match &tokens[index..] {
            [Word(word), Symbol('['), rest @ ..] | [Word("define"), Word(word), rest @ ..] => {
                (name, len) =
                    (Some(*word), rest.first().filter(|_| rest.get(1) == Some(&Symbol(']'))));
                None
            }
            [Symbol(';'), ..] => {
                (name, len) = (None, None);
                None
            }
            [Symbol('='), Symbol('{'), rest @ ..] => Some(&rest[..find_closing_brace(rest)]),
            [Symbol('{'), rest @ ..] if matches!(rest, [Number(_) | Symbol('(' | '-'), ..]) => {
                Some(&rest[..find_closing_brace(rest)])
            }
            [Symbol('='), rest @ ..] if matches!(rest, [Token::String(_), ..]) => {
                rest.split(|token| matches!(token, Symbol(';' | ','))).next()
            }
            _ => None,
        };
        index += 1;
        if let Some(initializer) = initializer {
            index += initializer.len() + 1;
            let name = name.take().unwrap_or("unnamed");
            arrays.push(Array { name, len: len.take(), initializer });
        }
    }
    arrays
}

fn find_closing_brace(tokens: &[Token<'_>]) -> usize {
    let mut depth = 1;
    let is_end = |token: &Token<'_>| {
        depth += i32::from(*token == Symbol('{')) - i32::from(*token == Symbol('}'));
        depth == 0
    };
    tokens.iter().position(is_end).unwrap_or(tokens.len())
}

/// The length may be a macro that the same file defines.
fn find_declared_len(array: &Array<'_>, tokens: &[Token<'_>]) -> Option<i64> {
    match array.len? {
        Number(len) => Some(*len),
        name => tokens.windows(4).find_map(|window| match window {
            [Word("define"), defined, Number(len), Word(_) | Symbol('#')] if defined == name => {
                Some(*len)
            }
            _ => None,
        }),
    }
}

/// A compiler fills a list of elements with zeros up to `declared_len`. A string has no such padding
/// here, since its array usually has room for the terminator.
fn decode_initializer(tokens: &[Token<'_>], declared_len: Option<i64>) -> Result<Vec<u8>, String> {
    let get_string = |token: &Token<'_>| match token {
        Token::String(bytes) => Some(bytes.clone()),
        _ => None,
    };
    if let Some(strings) = tokens.iter().map(get_string).collect::<Option<Vec<_>>>() {
        return Ok(strings.concat());
    }
    // The rows of a two-dimensional array, or of `std::array`, follow each other.
    let tokens =
        Vec::from_iter(tokens.iter().filter(|it| !matches!(it, Symbol('{' | '}'))).cloned());
    let tokens = tokens.strip_suffix(&[Symbol(',')]).unwrap_or(&tokens);
    let mut bytes = (tokens.split(|token| *token == Symbol(',')).enumerate())
        .map(|(index, element)| match evaluate_element(element) {
            Some(value @ -128..=255) => Ok(value as u8),
            Some(value) => Err(format!("element {index} is {value:#x}, but must be one byte")),
            None => Err(format!(
                "element {index} is no integer or character constant; expand macros and conditions first"
            )),
        })
        .collect::<Result<Vec<u8>, _>>()?;
    match declared_len {
        Some(len) if len < bytes.len() as i64 || len > MAX_ARRAY_LEN => {
            return Err(format!(
                "the declared length is {len}, but it has {} elements",
                bytes.len()
            ));
        }
        Some(len) => bytes.resize(len as usize, 0),
        None => {}
    }
    Ok(bytes)
}

/// Evaluates a constant with any signs, parentheses and casts.
fn evaluate_element(mut tokens: &[Token<'_>]) -> Option<i64> {
    let mut sign = 1;
    loop {
        tokens = match tokens {
            [Number(value)] => return Some(sign * value),
            [Symbol('+'), rest @ ..] => rest,
            [Symbol('-'), rest @ ..] => {
                sign = -sign;
                rest
            }
            [Symbol('('), Word(_), Symbol(')'), rest @ ..]
            | [Symbol('('), Word(_), Word(_), Symbol(')'), rest @ ..] => rest,
            [Symbol('('), inner @ .., Symbol(')')]
            | [Word("UINT8_C" | "INT8_C"), Symbol('('), inner @ .., Symbol(')')] => inner,
            _ => return None,
        };
    }
}

fn split_tokens(mut source: &str) -> Option<Vec<Token<'_>>> {
    let mut tokens = Vec::new();
    while !source.is_empty() {
        tokens.extend(parse_token(&mut source).ok()?);
    }
    Some(tokens)
}

/// Returns `None` for white space and comments.
fn parse_token<'a>(input: &mut &'a str) -> winnow::Result<Option<Token<'a>>> {
    let is_word_character = |character: char| character.is_ascii_alphanumeric() || character == '_';
    let string = repeat(0.., parse_character('"')).map(|parts: Vec<Vec<u8>>| parts.concat());
    alt((
        multispace1.value(None),
        ("//", till_line_ending).value(None),
        ("/*", take_until(0.., "*/"), "*/").value(None),
        delimited('"', string, '"').map(|bytes| Some(Token::String(bytes))),
        (delimited('\'', parse_character('\''), '\''))
            .verify(|bytes: &Vec<u8>| bytes.len() == 1)
            .map(|bytes| Some(Number(bytes[0].into()))),
        take_while(1.., is_word_character)
            .map(|word| Some(parse_integer(word).map_or(Word(word), Number))),
        any.map(|symbol| Some(Symbol(symbol))),
    ))
    .parse_next(input)
}

fn parse_integer(word: &str) -> Option<i64> {
    let digits = word.trim_end_matches(['u', 'U', 'l', 'L']);
    let (digits, radix) = match digits.as_bytes() {
        [b'0', b'x' | b'X', ..] => (&digits[2..], 16),
        [b'0', b'b' | b'B', ..] => (&digits[2..], 2),
        [b'0', ..] => (digits, 8),
        _ => (digits, 10),
    };
    i64::from_str_radix(digits, radix).ok()
}

/// Returns a parser of one character or escape sequence in a literal that ends with `quote`.
fn parse_character(quote: char) -> impl FnMut(&mut &str) -> winnow::Result<Vec<u8>> {
    move |input| {
        let escape = alt((
            preceded('x', take_while(1.., |digit: char| digit.is_ascii_hexdigit()))
                .verify_map(|digits| u8::from_str_radix(digits, 16).ok()),
            take_while(1..=3, '0'..='7').verify_map(|digits| u8::from_str_radix(digits, 8).ok()),
            one_of(['\\', '\'', '"', '?']).map(|character| character as u8),
            any.verify_map(|letter| Some(b"\x07\x08\x0c\n\r\t\x0b\x1b"["abfnrtve".find(letter)?])),
        ));
        alt((
            preceded('\\', escape).map(|byte| vec![byte]),
            none_of([quote, '\\', '\n']).map(|character: char| character.to_string().into()),
        ))
        .parse_next(input)
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Returns the array `key` of `source` as the C compiler reads it.
    fn compile_array(source: &str) -> Vec<u8> {
        let directory = tempfile::tempdir().unwrap();
        let program = format!(
            "#include <stdint.h>\n#include <stdio.h>\n{source}\n\
             int main(void) {{ fwrite(key, sizeof key, 1, stdout); }}"
        );
        std::fs::write(directory.path().join("key.c"), program).unwrap();
        let mut shell = Command::new("sh");
        let output =
            shell.args(["-c", "cc key.c && ./a.out"]).current_dir(&directory).output().unwrap();
        assert!(output.status.success(), "{source}: {}", output.stderr.escape_ascii());
        output.stdout
    }

    #[test]
    fn reads_what_the_compiler_reads() {
        for source in [
            "unsigned char key[] = {0x00, /* levels, {1} */ 0x01, // it's 0x02\n 0x03};",
            "/* Don't edit: {0x01} */\n#ifndef KEY_H\n#define KEY_H\nconst uint8_t key[] = {1,2,};\n#endif",
            "uint8_t key[] = {0, 10, 20, 255, 010, 0x5, 0XAB, 0b101, 7u, 0x10UL, 9ll};",
            r#"char key[] = {'a', '\0', '\xff', '\n', '\'', '\\', '\377', ',', '"', '}'};"#,
            "signed char key[] = {-1, -128, +3, (uint8_t)0x80, (unsigned char) 4, (5), UINT8_C(6)};",
            "unsigned char key[] = {\r\n  0x01, \\\r\n 0x02\r\n};\r\nunsigned int key_len = 2;\r\n",
            "uint8_t key[6] __attribute__((section(\".key\"), aligned(4))) = {1, 2};",
            "#define KEY_LEN 4\nstatic const uint8_t key[KEY_LEN] = {1, 2};",
            "#define KEY { 0x01, \\\n 0x02 }\nuint8_t key[] = KEY;",
            "#ifdef __cplusplus\nextern \"C\" {\n#endif\nuint8_t key[] = {9, 8};\n#ifdef __cplusplus\n}\n#endif",
            "struct header { int len; };\nextern uint8_t other[9];\nuint8_t key[] = {1, 2};",
            "uint8_t key[][2] = {{1, 2}, {3, 4}};",
            "uint8_t key[7] = \"\\x00\\x01\" /* next */ \"a\\n\\101//\";",
            &format_c_array("key", &Vec::from_iter(0..=255)),
        ] {
            assert_eq!(decode_c_array(source), Some(Ok(compile_array(source))), "{source}");
        }
    }

    #[test]
    fn reads_an_included_list_of_elements() {
        assert_eq!(decode_c_array("0x1, 2, // two\n 0xff\n"), Some(Ok(vec![1, 2, 255])));
    }

    #[test]
    fn names_the_cause_of_a_refusal() {
        for (source, expected) in [
            ("uint32_t key[] = {1, 0x01020304};", "element 1 is 0x1020304"),
            ("uint8_t key[] = {1, LEVELS};", "element 1 is no integer"),
            ("uint8_t key[] = {1, 2\n#if A\n, 3\n#endif\n};", "element 1 is no integer"),
            ("uint8_t key[] = {1 2};", "element 0 is no integer"),
            ("uint8_t key[] = {1, 09};", "element 1 is no integer"),
            ("uint8_t key[1] = {1, 2};", "declared length is 1"),
            ("uint8_t key[99999999999] = {1, 2};", "declared length is 99999999999"),
            ("uint8_t old[] = {1}; uint8_t new[] = {2};", "2 arrays (old, new)"),
        ] {
            let error = decode_c_array(source).unwrap().unwrap_err().to_string();
            assert!(error.contains(expected), "{source}: {error}");
        }
        assert_eq!(decode_c_array("<html>Not Found</html>"), None);
    }

    proptest::proptest! {
        #[test]
        fn never_panics(source in r#"([]\[{}(),;='"\\#-]|define |key|0x1|7|/\*|\*/|\n){0,24}"#) {
            if let Some(Ok(bytes)) = decode_c_array(&source) {
                proptest::prop_assert!(bytes.len() as i64 <= MAX_ARRAY_LEN);
            }
        }
    }
}
