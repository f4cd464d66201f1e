//! Resolves the paths in a crate's source to the files that define their items.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use syn::{
    Expr, Item, Token, UseTree, Visibility,
    punctuated::Punctuated,
    visit::{self, Visit},
};

/// Ends the resolution of glob imports that refer to each other.
const MAX_IMPORT_DEPTH: usize = 8;

type Segments = Vec<String>;
/// For each file, the files whose items it uses, and the names of these items.
pub type ImportGraph = BTreeMap<PathBuf, BTreeMap<PathBuf, BTreeSet<String>>>;

#[derive(Default)]
struct Module {
    file: PathBuf,
    /// Children that only the feature `testing` compiles.
    gated_children: BTreeSet<String>,
    item_names: BTreeSet<String>,
    imports: BTreeMap<String, Segments>,
    globs: Vec<Segments>,
    /// A re-export alone is no reference.
    references: BTreeSet<Segments>,
}

impl Module {
    fn add_imports(&mut self, mut path: Segments, tree: &UseTree, is_private: bool) {
        let (name, alias) = match tree {
            UseTree::Path(tree) => {
                path.push(tree.ident.to_string());
                return self.add_imports(path, &tree.tree, is_private);
            }
            UseTree::Group(group) => {
                return (group.items.iter())
                    .for_each(|tree| self.add_imports(path.clone(), tree, is_private));
            }
            UseTree::Glob(_) => return self.globs.push(path),
            UseTree::Name(tree) => (&tree.ident, None),
            UseTree::Rename(tree) => (&tree.ident, Some(tree.rename.to_string())),
        };
        path.extend((name != "self").then(|| name.to_string()));
        self.references.extend(is_private.then(|| path.clone()));
        self.imports
            .insert(alias.or(path.last().cloned()).unwrap(), path);
    }
}

impl Visit<'_> for Module {
    fn visit_path(&mut self, path: &syn::Path) {
        let segments = path
            .segments
            .iter()
            .map(|segment| segment.ident.to_string());
        self.references.insert(segments.collect());
        visit::visit_path(self, path);
    }

    fn visit_macro(&mut self, call: &syn::Macro) {
        self.visit_path(&call.path);
        let arguments = call.parse_body_with(Punctuated::<Expr, Token![,]>::parse_terminated);
        (arguments.iter().flatten()).for_each(|argument| self.visit_expr(argument));
    }
}

/// Returns the attributes of `item`, and the name that it defines unless it is a module.
fn get_header(item: &Item) -> (&[syn::Attribute], Option<&syn::Ident>) {
    match item {
        Item::Const(item) => (&item.attrs, Some(&item.ident)),
        Item::Enum(item) => (&item.attrs, Some(&item.ident)),
        Item::Fn(item) => (&item.attrs, Some(&item.sig.ident)),
        Item::Macro(item) => (&item.attrs, item.ident.as_ref()),
        Item::Static(item) => (&item.attrs, Some(&item.ident)),
        Item::Struct(item) => (&item.attrs, Some(&item.ident)),
        Item::Trait(item) => (&item.attrs, Some(&item.ident)),
        Item::Type(item) => (&item.attrs, Some(&item.ident)),
        Item::Impl(item) => (&item.attrs, None),
        Item::Mod(item) => (&item.attrs, None),
        Item::Use(item) => (&item.attrs, None),
        _ => (&[], None),
    }
}

fn is_test_condition(attribute: &syn::Attribute) -> bool {
    attribute.path().is_ident("cfg")
        && attribute
            .parse_args::<syn::Ident>()
            .is_ok_and(|name| name == "test")
}

fn is_testing_condition(attribute: &syn::Attribute) -> bool {
    let conditions = [r#"feature="testing""#, r#"any(test,feature="testing")"#];
    attribute.meta.require_list().is_ok_and(|list| {
        list.path.is_ident("cfg")
            && conditions.contains(&list.tokens.to_string().replace(' ', "").as_str())
    })
}

/// The modules of a crate by their paths, without its unit tests.
#[derive(Default)]
struct ModuleTree(BTreeMap<Segments, Module>);

impl ModuleTree {
    fn add_file(&mut self, path: Segments, file: &Path, child_directory: &Path) {
        let source =
            std::fs::read_to_string(file).unwrap_or_else(|error| panic!("{file:?}: {error}"));
        self.add_module(
            path,
            file,
            child_directory,
            &syn::parse_file(&source).unwrap().items,
        );
    }

    fn add_module(&mut self, path: Segments, file: &Path, child_directory: &Path, items: &[Item]) {
        let mut module = Module {
            file: file.into(),
            ..Module::default()
        };
        for item in items {
            let (attributes, name) = get_header(item);
            if attributes.iter().any(is_test_condition) {
                continue;
            }
            module.item_names.extend(name.map(ToString::to_string));
            match item {
                Item::Use(item) => module.add_imports(
                    Vec::new(),
                    &item.tree,
                    matches!(item.vis, Visibility::Inherited),
                ),
                Item::Mod(child) => {
                    let name = child.ident.to_string();
                    module.gated_children.extend(
                        attributes
                            .iter()
                            .any(is_testing_condition)
                            .then(|| name.clone()),
                    );
                    let directory = child_directory.join(&name);
                    let path = [&path[..], &[name]].concat();
                    match (&child.content, directory.with_extension("rs")) {
                        (Some((_, items)), _) => self.add_module(path, file, &directory, items),
                        (None, file) if file.exists() => self.add_file(path, &file, &directory),
                        (None, _) => self.add_file(path, &directory.join("mod.rs"), &directory),
                    }
                }
                _ => module.visit_item(item),
            }
        }
        self.0.insert(path, module);
    }

    /// Returns the module that `path` names in `scope`, or the module and the name of its item.
    fn resolve_path(
        &self,
        scope: &[String],
        path: &[String],
        depth: usize,
    ) -> Option<(Segments, Option<String>)> {
        let module = self.0.get(scope).filter(|_| depth <= MAX_IMPORT_DEPTH)?;
        let Some((first, rest)) = path.split_first() else {
            return Some((scope.to_vec(), None));
        };
        let child = [scope, &path[..1]].concat();
        let is_item = module.item_names.contains(first);
        match first.as_str() {
            "crate" => self.resolve_path(&[], rest, depth),
            "self" => self.resolve_path(scope, rest, depth),
            "super" => self.resolve_path(scope.split_last()?.1, rest, depth),
            _ if is_item => Some((scope.to_vec(), Some(first.clone()))),
            _ if self.0.contains_key(&child) => self.resolve_path(&child, rest, depth),
            _ => match module.imports.get(first) {
                Some(import) => self.resolve_path(scope, &[import, rest].concat(), depth + 1),
                None => (module.globs.iter())
                    .find_map(|glob| self.resolve_path(scope, &[glob, path].concat(), depth + 1)),
            },
        }
    }
}

/// Returns the names of the modules and items that the crate with `root_file` has outside its unit
/// tests and the modules of its feature `testing`.
pub fn list_ungated_names(root_file: &Path) -> BTreeSet<String> {
    let mut tree = ModuleTree::default();
    tree.add_file(Vec::new(), root_file, root_file.parent().unwrap());
    let is_gated = |path: &Segments| {
        (0..path.len()).any(|depth| tree.0[&path[..depth]].gated_children.contains(&path[depth]))
    };
    let modules = tree.0.iter().filter(|(path, _)| !is_gated(path));
    (modules.flat_map(|(path, module)| path.iter().chain(&module.item_names)))
        .cloned()
        .collect()
}

/// Returns the imports between the files of the crate with `root_file`, relative to its directory.
pub fn build_import_graph(root_file: &Path) -> ImportGraph {
    let (mut tree, directory) = (ModuleTree::default(), root_file.parent().unwrap());
    tree.add_file(Vec::new(), root_file, directory);
    let get_file = |scope: &Segments| {
        tree.0[scope]
            .file
            .strip_prefix(directory)
            .unwrap()
            .to_owned()
    };
    let mut graph = ImportGraph::new();
    for (scope, module) in &tree.0 {
        for path in &module.references {
            if let Some((target, Some(name))) = tree.resolve_path(scope, path, 0)
                && get_file(&target) != get_file(scope)
            {
                let imports = graph.entry(get_file(scope)).or_default();
                imports.entry(get_file(&target)).or_default().insert(name);
            }
        }
    }
    graph
}

fn is_reachable(graph: &ImportGraph, from: &PathBuf, to: &PathBuf) -> bool {
    let (mut visited, mut pending) = (BTreeSet::new(), vec![from]);
    while let Some(file) = pending.pop() {
        let targets = graph.get(file).into_iter().flat_map(BTreeMap::keys);
        pending.extend(targets.filter(|target| visited.insert(*target)));
    }
    visited.contains(to)
}

/// Describes each import of `graph` that is part of a cycle.
pub fn list_cyclic_imports(graph: &ImportGraph) -> Vec<String> {
    let mut descriptions = Vec::new();
    for (file, imports) in graph {
        for (target, names) in imports {
            if is_reachable(graph, target, file) {
                let names = Vec::from_iter(names.iter().cloned()).join(", ");
                descriptions.push(format!(
                    "{} -> {}: {names}",
                    file.display(),
                    target.display()
                ));
            }
        }
    }
    descriptions
}
